# manual-3: a stated time zone, direction or unit was ignored

Found by a model tester. With a true cost of -0.22 and `energy_kwh` of +0.19, each wrong report was marked reliable.

| Case | File | Result | Cause | State |
|---|---|---|---|---|
| a (a regression since 0.6.0) | Titles "Exported ... EST" and "All times are UTC" | Cost +0.31 | One matching zone sufficed | Fixed |
| b | Title "Time zone: +00:00" | Cost +0.31 | `find_title_zones` knew no bare offset | Fixed |
| c | `Import` or `Export` in a column `Description` | `energy_kwh` -0.60 | `SIGNIFICANT_VALUE` lacked these words | Fixed |
| d | Titles "Rates (cents)", "eurocent/kWh", "per megawatt-hour" | Cost 100 or 1,000 times too large | The pattern of title units missed them | Fixed |

**Fix.** Every stated zone must match, except in a pair such as EST/EDT. An unread column with `export` or `generation` is refused.
A bare offset in a header or a line about times is a zone, and an unknown value after "Time zone:" is refused. Spelled-out energy units and more names of cents are applied.
The first form of the fix refused "(UTC-05:00) Eastern Time" in summer. There, the name now decides.

**Test.** tests/reports/test_meter_statements.py and tests/config/test_title_units.py.

**Cost.** A harmless second zone, such as an export time in UTC, needs `time_zone`. A harmless column with these words needs `ignored_columns`.

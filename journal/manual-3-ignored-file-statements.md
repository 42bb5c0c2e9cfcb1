# manual-3: a stated time zone, direction or unit was ignored

Found by a model tester. With a true cost of -0.22 and `energy_kwh` of +0.19, each wrong report was marked reliable.

| Case | File | Result | Cause | State |
|---|---|---|---|---|
| a (a regression since 0.6.0) | Titles "Exported ... EST" and "All times are UTC" | Cost +0.31 | One matching zone sufficed | Fixed |
| b | Title "Time zone: +00:00" | Cost +0.31 | `find_title_zones` knows no bare offset | Open, no fix tried |
| c | `Import` or `Export` in a column `Description` | `energy_kwh` -0.60 | `SIGNIFICANT_VALUE` lacked these words | Fixed |
| d | Titles "Rates (cents)", "eurocent/kWh", "per megawatt-hour" | Cost 100 or 1,000 times too large | `TITLE_UNIT_PATTERN` misses them, and unknown words are dropped | Open, no fix tried |

**Fix.** Every stated zone must match, except in a pair such as EST/EDT. An unread column with `export` or `generation` is refused.

**Test.** tests/reports/test_meter_statements.py; for b and d, tests/known_issues/test_titles_and_later_commands.py.

**Cost.** A harmless second zone, such as an export time in UTC, needs `time_zone`. A harmless column with these words needs `ignored_columns`.

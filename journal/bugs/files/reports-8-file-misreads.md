# reports-8: Misreads and refusals of meter, event and tariff files

Found by the model tester of the `reports` area: ten ordinary layouts changed `cost` or `event_kw` without a message, or were refused, and three more were misread in the reader.

| Kind | Cause | Fix |
|---|---|---|
| A zone in a title, a column or only one time's header was ignored | Only UTC and GMT were known, for each column alone | `config/zones.py` finds abbreviations, IANA names, offsets and names such as Pacific Time. They must match the zone in use. An offset in only one time of a row is refused |
| `20281102200000Z` began at midnight | `fromisoformat` takes any character for the separator | Insert the `T`, and refuse a date with only an offset |
| A joined table's other header was skipped | Every line without a reading was dropped | If lines were dropped, a second pass compares their headers, zones and units with the first table's, also under `select` |
| A meter file's unnamed column was ignored | Only the small reader checked it | Both call one function |
| The 25th hour of `last_day` had the previous price | Readers saw 24 hours a day | Daily and dated tariffs, and events, get all hours |
| Ends such as 16:59 without a start shifted the intervals | They were rounded only beside a start | Round first |
| `4:00 p.m.` was refused, and `4:00,7:00 PM` began at 04:00 | | Read the first, refuse the second |
| `GBp`, or a title `Unit: MWh`, was read as pounds per kWh | | Apply them |
| A newest-first day that ends at `00:00` moved | Only the previous row was compared | Compare both neighbours |
| Two Green Button layouts were refused | | Ignore cost and credit columns, and add SDG&E's layout, from the tester's description and not from a real file |

Of 126 generated variants of a meter, an event and a tariff file, none was misread.

**Test.** tests/envs/test_calendar.py and tests/reports/test_meter_file.py

**Cost.** Some files that were read, rightly or not, now need `time_zone` in their format. `UTC` in a header now overrides that setting. 4,000 joined tables with
2.9 million rows took 0.49 to 0.66 s instead of 0.42 to 0.54 s, on two shared cores.

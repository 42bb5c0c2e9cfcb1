# count-2: a title that states standard time was read as daylight time

Found by a model tester, as a regression of [chain-8b](chain-8b-seasonal-titles-refused.md)'s first fix. With "All times are EST (not EDT)" and four similar titles, `cost` and `event_kw` were reversed.

**Cause.** Any line with both seasons' names counted as stating local time.

**Fix.** Only an adjacent pair counts, such as `EST/EDT` or `EST in winter and EDT`. All five titles are refused.

**Test.** `test_standard_time_in_summer_is_refused` in tests/reports/test_meter_statements.py

# user-14 (0.8.0): A weekly tariff's error did not name the uncovered time

A model tester found it with `Mon-Fri,19:00,07:00` and all-day weekends, which leave Monday's first seven hours without a price.

**Cause and fix.** The message named only a correct row. It now has the weekday and the time.

**Test.** `test_uncovered_time_of_a_weekly_tariff_is_named` in tests/envs/test_calendar.py.

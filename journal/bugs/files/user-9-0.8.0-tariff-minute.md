# user-9 (0.8.0): A tariff that changes at minute 34 was refused

A model tester found it with French off-peak hours.

**Cause.** Any end one minute before a multiple of five was taken for an inclusive one.

**Fix.** An end at a minute at which some row starts stays as it is.

**Test.** `test_tariff_may_change_at_any_minute` in tests/envs/test_calendar.py.

# repeat-7: An update with only a day's second event dropped its first

Found by a model tester. `event_kw` was +0.10, reliable and without a warning, and the truth was -0.25.

**Cause.** Since pilot-6, an update replaces the events of each day on which it has one. A corrected event and an added one give the same two calendars,
so neither replacing nor adding is right for both.

**Fix.** If an update replaced an event, the report also computes `event_kw` with it. The interval covers both results, and a warning asks for `--scenario`.
The estimate is still that of the update's events.

**Test.** tests/reports/test_calendars.py::test_event_interval_covers_a_moved_and_an_added_event

**Cost.** After a real correction, `event_kw` can be `inconclusive` until `--scenario` is passed, and the comparison is computed twice.

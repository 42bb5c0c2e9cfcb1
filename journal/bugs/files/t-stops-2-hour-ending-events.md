# t-stops-2: Two kinds of events file give wrong hours

Found by a model tester. With `end_date`, an hour-ending row lasted 49 hours. A flagged table with the hour that daylight saving skips was accepted, and its event was an hour early.

**Cause.** The hour-ending schema kept the role `end_date`. Rows with a flag of 0 were dropped before their times were checked.

**Fix.** `end_date` is refused beside `hour_ending`. Unless the format has a `time_zone`, a skipped time refuses the file also in a row without an event.

**Test.** tests/envs/test_event_rows.py::test_row_without_an_event_must_not_contradict_the_clocks

**Cost.** A table with 24 local hours on every day needs `time_zone`. A row without an event whose times cannot be parsed is not checked.

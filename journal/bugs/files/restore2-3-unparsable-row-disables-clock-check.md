# restore2-3: One unparsable row disables the clock check of all rows without an event

Found by a model developer, from the code. A row with `TBD` and a flag of 0 let a table with the hour that daylight saving skips pass (t-stops-2).

**Cause.** Those rows were parsed together, and any error skipped the check.

**Fix.** After an error, each half of the rows is checked by itself. A part whose dates do not show the order of day and month is skipped.

**Test.** tests/envs/test_event_rows.py::test_unparsable_row_without_an_event_does_not_disable_the_clock_check

**Cost.** Up to two parses for each row, if all are invalid.

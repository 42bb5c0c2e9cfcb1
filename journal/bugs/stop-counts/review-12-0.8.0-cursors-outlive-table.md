# review-12 (0.8.0): the peers' cursors outlived the table

A model reviewer showed a `KeyError` when a table was reopened during a pass over a peer's pages.

**Cause.** The service kept the cursors, and the table the first pages. An old cursor could also have skipped records that the reopened table lacks.

**Fix.** The table knows the cursor that it expects from each peer, and begins a new pass after any other page.

**Cost.** None.

**Test.** tests/server/devices/test_replay.py::test_cursor_of_an_earlier_table_skips_no_record

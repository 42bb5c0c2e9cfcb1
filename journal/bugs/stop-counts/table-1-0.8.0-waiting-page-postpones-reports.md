# table-1 (0.8.0): a peer's page that waited for the table postponed its reports

A model developer found it by reading the code. It was not shown on a live cluster.

**Cause.** The offset of the peer's clock was computed when the page was merged. During a rebuild, a page could wait for minutes, and its devices then seemed online for that much longer.

**Fix.** The offset is computed from the page's receipt, and no page is requested while the table is rebuilt.

**Test.** `test_page_that_waits_for_the_table_does_not_postpone_a_report` in tests/server/devices/test_replay.py.

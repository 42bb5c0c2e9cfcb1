# t-table-2: a stopping admin process answered from a table that was behind the log

**Found by.** The model tester of the device table, by reading the code. It was not shown on a live cluster.

**Cause.** A shutdown ends `follow_log` early. A count or a search by label that waited for it then ran as if the table had reached the head.

**Fix.** The update raises `UnavailableError` once the process is stopping, and so does each later operation.

**Test.** `test_table_that_a_shutdown_left_behind_the_log_answers_no_query` in tests/server/test_stop_isolation.py. It fails without the fix.

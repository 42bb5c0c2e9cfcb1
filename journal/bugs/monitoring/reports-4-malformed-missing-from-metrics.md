# reports-4: `malformed` was in no metric

Found by the model tester of the `reports` area. 80 undecodable submissions left every counter at 0.

**Cause.** The list of outcomes lacked it, in the metrics and on the page.

**Fix.** Both have it.

**Test.** tests/server/test_monitoring_counts.py compares the list with the protocol's codes.

**Cost.** One more series for each label.

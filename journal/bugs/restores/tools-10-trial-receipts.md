# tools-10: A trial restore's receipts changed production

Found by the model tester of the `tools` area. With `--receipts` naming a parent directory, a trial's `rollout set` undid a production
exclusion.

**Cause.** A trial has the original's server key, and higher versions.

**Fix.** `--allow-running-original` marks the new receipts directory. A restore of another history fails on such receipts. A trial that
0.6.0 restored has no mark.

A lead of the same tester proved true in a test: if a backup ended between an automatic pause and its rollback, the restore's own entry
counted as that rollback. The restore now takes the plan's weights.

**Test.** tests/server/test_receipts.py, its last two tests

**Cost.** None.

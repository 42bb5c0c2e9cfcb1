# stop-16: After a restore, the wait for a revocation counts no device as stopped (open)

A model tester found it at full size, and repeated it on one machine. `rollout show --wait` stayed at 0% while the revoked devices acknowledged. It errs on the safe side.

**Cause.** The restore has set every share to 0, so the revocation ends no period, and no device is its own. It still becomes the last stop.

**Open.** No fix was attempted. The fix to try is to count a revoked device's acknowledgement for a revocation if the device was unstopped at that entry.

**Test.** An expected failure in tests/known_issues/test_table_counts.py.

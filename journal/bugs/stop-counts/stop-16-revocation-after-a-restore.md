# stop-16: After a restore, the wait for a revocation counts no device as stopped (open)

A model tester found it at full size, and repeated it on one machine. `rollout show --wait` stayed at 0% while the revoked devices acknowledged. It errs on the safe side.

**Cause.** The restore has set every share to 0, so the revocation ends no period, and no device is its own. It still becomes the last stop.

**Open.** The acknowledgement may count for the revocation only if the device had not acknowledged the restore before. Otherwise devices that obeyed an earlier stop hide those that act, which is limits-2 and stop-10.
A row has only the highest acknowledged index, which rises with later requests. These options were examined in the code and not built:

| Option | Why not |
|---|---|
| Count every revoked device that acknowledges | 95 devices that stopped yesterday complete the wait while the only 5 with a lease act |
| Mark the unstopped rows when the table applies the revocation | A table that lags or is rebuilt lacks earlier acknowledgements then, and marks too many. Tables would disagree, and err towards success |
| Record the head of each device's first acknowledgement | It is correct, but changes the records that replicas exchange with 0.8.0, and a lost record again errs towards success |

So the device counts only against the wait, which succeeds once every revoked device has acknowledged.

**Test.** An expected failure in tests/known_issues/test_table_counts.py.

# stop-13: A repeated stop succeeded by an earlier command's other devices

A model tester of the fix of stop-9 found it; that fix caused it. After a ramp of a label and `rollout set 0 --keep-labels`, `rollout set 0 --wait` exited with 0 while all of its 100 devices acted.

**Cause.** A command without online devices succeeded if the last stop had the same labels and had succeeded. Equal labels do not mean equal devices.

**Fix.** That rule is deleted, and the error advises `rollout show --wait`. Comparing the two offline counts was rejected: equal counts do not mean equal devices either.

**Cost.** A repeated stop exits with 1 while one of its devices is offline.

**Test.** `test_stop_does_not_succeed_by_an_earlier_one_with_the_same_labels` in tests/server/devices/test_presumed_lease_wait.py.

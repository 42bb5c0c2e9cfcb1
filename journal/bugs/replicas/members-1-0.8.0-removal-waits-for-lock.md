# members-1 (0.8.0): `cluster remove` blocks while `cluster add` waits for the lost replica

A model tester found it on one machine. The removal printed nothing for 100 s, despite `--timeout-seconds 45`.

**Cause.** Both commands hold the cluster directory's lock while they wait.

**Open.** No fix was attempted. The fix to try is to hold it only while they write files and start supervisors.

**Test.** None: it needs a live cluster.

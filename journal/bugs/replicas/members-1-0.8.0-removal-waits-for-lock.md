# members-1 (0.8.0): `cluster remove` blocks while `cluster add` waits for the lost replica

A model tester found it on one machine. The removal printed nothing for 100 s, despite `--timeout-seconds 45`.

**Cause.** Both commands hold the cluster directory's lock while they wait.

**Fix.** They hold it only while they write files and start a supervisor. The removal reads the membership again before it writes.

**Test.** tests/deployment/test_directory_lock.py.

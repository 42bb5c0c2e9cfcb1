# full-1 (0.8.0): Stops by label blocked the admin API while the device table was rebuilt

Found by a model tester. With 11,000,000 devices, four stops by label after a restart failed, and `rollout set 0` committed after 377 s.

**Cause.** The command checked its label first. Without the table, that verified every row of the archive with one Python callback each, on the four threads that writes needed, and went on after the client had left.

**Fix.** A lower share is committed before its label is searched. Stops have their own threads. The search is paged, takes the table only if it answers within 0.3 s, and has no callback. See [the decision](../../decisions/stop-isolation.md).

**Cost.** A mistyped label leaves a share that matches nothing; the command exits with 1 and says so.

**Test.** `test_stop_commits_while_every_other_dependency_is_blocked` in tests/server/test_stop_isolation.py. With 1,200,000 devices on three cores, the tester's four commands ended after 6.2 to 6.8 s instead of 41 s, and `rollout set 0` after 0.6 s instead of 33 s.

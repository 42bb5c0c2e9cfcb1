# full-1 (0.8.0): Stops by label blocked the admin API while the device table was rebuilt

Found by a model tester. With 11,000,000 devices, four stops by label after a restart failed, and `rollout set 0` committed after 377 s.

**Cause.** The command checked its label first. Without the table, that verified every row of the archive with one Python callback each, on the four threads that writes needed, and went on after the client had left.

**Fix.** A lower share is committed before its label is searched. Stops have their own threads. The search is paged, takes the table only if it answers within 0.3 s, and has no callback. See [the decision](../../decisions/stop-isolation.md).

**Cost.** A mistyped label leaves a share that matches nothing; the command exits with 1 and says so.

**Test.** `test_stop_commits_while_every_other_dependency_is_blocked` in tests/server/test_stop_isolation.py. With 1,200,000 devices on three cores, the tester's four commands ended after 6.2 to 6.8 s instead of 41 s, and `rollout set 0` after 0.6 s instead of 33 s.

**Revocations, second fix.** `--file` fetched each device's whole record to check its name, and its first entry had about 25,000 names. The check now reads only the two indexes of IDs (`LookUpIndexes`).
The first entry has 1,000 devices, and the others 10,000, in order of enrolment. The writes still name their devices, so a collision of IDs revokes no other device.
In one run each, with 125,000 of 2,000,000 devices on three cores, the first was revoked after 1.2 s instead of 3.2, and the last after 13.2 s instead of 9.4.
`test_revocation_by_file_checks_every_name_and_begins_with_a_small_entry` in tests/server/test_selections.py shows it. [A search by label](../replicas/scale-3-0.8.0-bulk-work-slows-devices.md) no longer waits for the lock of a table that is being rebuilt.

**Open.** A revocation is permanent, so a wrong file must be refused before the first write, and that check grows with the file. Without the table, a label's first device is found by a scan, at 0.2 s for each 1,000,000 devices.
An index of labels in the archive would avoid it, and slow every enrolment. It was not built.

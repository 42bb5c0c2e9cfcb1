# tools-1 (0.8.0): a delayed update or root key undid a later command

A model tester delayed the write of an interrupted `training update` or `keys init --replace-root` with a proxy, and then ran the command again with other values. The first write arrived later, and took effect.

**Cause.** A `training update`, `keys init` or `repository init` that changed nothing committed nothing, so a delayed write had no entry to conflict with. Two changes of the root key had no rule at all.

**Fix.** Writes to the job, the root key or the repository conflict with every unseen entry of the same subject. A command that changes nothing commits a barrier of its subject, which is refused if that subject has changed since the command read it.

The barrier is a `JobPart` that no entry lists. A repeated `JobUpdate` would make every learner load the job again, a repeated `KeyChange` would drop the signature and reset the count of devices with the root, and a new entry type would have to wait for a log format.

**Cost.** One small entry for such a command, which now needs the administrator role. During a rolling upgrade, a 0.8.0 replica commits and applies a barrier as an ordinary `JobPart`, and so does not refuse the delayed write. All three commands exited with 0 on real replicas, of which three, two and one ran 0.8.0.

**Test.** tests/server/test_barriers.py

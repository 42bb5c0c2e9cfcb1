# operator-7: A job update could bypass the audit

Found by the model tester of the `operator` area. With `is_migration=true`, the reward changed with no audit entry and no new version.

**Cause.** The replica trusted the client's flag, and likewise its digests and other inputs.

**Fix.** The admin API refuses the flag, and the audit lists a stored migration that changed something. Replicas recompute the digests, and
compare the exploration, initial weights and scaling.

**Test.** tests/coordinator/test_job_update.py

**Cost.** None.

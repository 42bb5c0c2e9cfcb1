# steps-1: Replicas still prune after the changelog's upgrade steps

Found by a model tester. No `replica.toml` had `retention_days`, but a replica pruned, and a takeover wrote the key back.

**Cause.** The steps deleted the key after the restarts, and a replica reads its file only when it starts. It also records that value in the repository.

**Fix.** The deletion is step 1. Release 0.8.0 has the same value as its default, so the deletion does not change it. The steps also name the takeover of a repository that 0.8.0 wrote last, and the machines that take backups.

**Test.** tests/docs/test_upgrade_steps.py checks the order.

**Cost.** None.

# serving-4: a learner that crashed with a signal in a loop was reported as serving

**Found by** a model tester of the fixes in the core.

**How it showed.** An environment's native code caused a segmentation fault in `reset`. Training stopped, yet all 79 statuses in 75 s showed three `serving` replicas and no detail.

**Cause.** The supervisor counted only positive exit codes as failed starts, and a signal gives a negative one.

**Fix.** Every nonzero exit code counts. That includes SIGKILL, which the out-of-memory killer sends. A signal still does not count as evidence
that etcd's directory is damaged.

**Test.** `tests/server/test_heartbeat.py`, `test_second_early_exit_is_reported_until_a_start_is_stable`.

**Cost.** A replica whose process is killed twice in a row, each time within 15 s of its start, shows `degraded` for 15 s. It serves meanwhile.

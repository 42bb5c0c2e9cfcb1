# learning-2: training never resumed after a passing error of the environment

**Found by.** The model tester of the `learning` area.

**How it showed.** A file was missing for three rounds. All 15 rounds after its return paused as `step_failed`.

**Cause.** `PrefetchingSimulator` cached the failed result under a key that only a new version changes, and the failing learner
stayed leader.

**Fix.** A failure discards the prefetched results. A failed step also discards the task, whose objects may stay broken. A learner
whose steps fail has [priority](../rounds/record-2-leader-without-gateways.md) 0, and its replica is `degraded` with the exception's name.

**Test.** `tests/server/test_failing_environment.py`. It fails on 0.6.0. The tester's script now passes. It had 14 versions in the
15 rounds after the repair.

**Cost.** The job is loaded again after every failed step.

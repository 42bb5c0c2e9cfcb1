# review-1: a native hang of the environment blocked the emergency stop

**Found by.** The model tester of the code review.

**How it showed.** After the environment had entered a native call that keeps the GIL, one scrape of `/metrics` hung each admin
process for good, and `rollout set 0` failed.

**Cause.** The evaluation of returns ran the environment in a thread of the process that commits stops. So did the migration of a
job from before 0.5.0.

**Fix.** Both use `JobProcess`, a child that is killed after 60 s without an answer, or with its parent. Each timeout doubles the
next, so a slow environment still gets its metric.

**Test.** `tests/server/test_hanging_environment.py::test_hang_that_keeps_the_gil_blocks_no_stop_and_training_resumes`. It fails
on 0.6.0. The tester's script now passes.

**Cost.** One more Python process on each replica, from its first scrape on. After a long hang, the return metric can stay missing
for about as long again.

**Attempts and alternatives.** Heartbeats alone would not do: the next scrape hangs the restarted process.

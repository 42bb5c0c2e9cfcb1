# fork-2: A runtime that was entered after a fork never called its listener

Found by a model tester on a live cluster, as a regression against 0.6.0 and a remainder of exchange-1. In 45 s, a forked device computed 1 or 2 gradients instead of 11 or 12, and its listener received no outcome.

**Cause.** `Agent.__init__` calls `record_start`, which started the listener's thread in the runtime's constructor. A child process inherits no thread, and a pending outcome blocks further gradients.
The source's `Thread` objects were also constructed before the fork, so the child did not join them.

**Fix.** Only `start_thread` constructs and starts a worker's thread, when the runtime is entered. Until then callbacks are queued, so `record_start` now runs at entry.
In the tester's script, the forked devices compute 11 and 12 gradients, and receive 10 and 11 outcomes.

**Other threads.** By reading the code: the constructors can also start the log dispatcher's thread, which is reset after a fork, and `DayLog`'s writer, which is joined and is new for each write.

**Test.** `test_runtime_that_is_entered_after_a_fork_calls_the_listener` in tests/agent/test_callbacks.py. `test_full_queue_skips_no_outcome_and_no_permission` now calls `start_thread`.

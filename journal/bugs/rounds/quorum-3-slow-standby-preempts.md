# quorum-3: a slow standby preempted the learner repeatedly

**Found by** a model tester of the fix of load-2, which caused it.

**How it showed.** With 0.55 or 0.7 s of delay each way on a standby's links, and after the other learners had restarted, the leader changed 4 to 8 times in 50 s. No round was lost.

**Cause.** New connections to the slow replica timed out, while its own established ones worked. So it had the highest priority and preempted, but its renewals came too late.

**Fix.** A standby preempts only after it has committed a write within 0.9 s. Otherwise it waits another 8 s.

**Failed attempt.** A limit of 1.2 s, the takeover timeout, passed at 0.7 s of delay. At 0.55 s the leader still changed 6 times.

**Test.** `tests/server/test_preemption.py`. In the tester's script at 0.42, 0.55 and 0.7 s (one trial each, without a fleet), the leader never changed.

**Cost.** One more write before a preemption. If every standby's writes take over 0.9 s, a leader with a lower priority stays.

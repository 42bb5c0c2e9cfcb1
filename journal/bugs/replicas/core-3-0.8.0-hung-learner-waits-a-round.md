# core-3 (0.8.0): With long rounds, a hung learner is restarted only after a round

Found by a model tester. With `round_seconds=3600`, a suspended learner was not restarted after the documented 30 s.

**Cause.** Every heartbeat allowed for a step that keeps the GIL, also while no step ran.

**Fix.** The long timeout applies only while the job loads or the step's thread has work. A heartbeat announces it before that work starts.

**Cost.** One datagram for each call to that thread. A learner that hangs within a step still gets a round, as docs/monitoring.md now says.

**Test.** tests/server/test_learner_heartbeat.py.

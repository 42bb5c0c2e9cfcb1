# review-4: idle connections to the metrics port blocked the emergency stop

**Found by.** The model tester of the code review.

**How it showed.** With 1,100 idle connections to each metrics port, `rollout set 0` failed.

**Cause.** The admin process accepted connections until it had no descriptors. Every TLS port had the same fault, because a
connection needs no certificate until its handshake ends.

**Fix.** `server/listener.py` accepts for all these ports. It keeps the newest 128 connections that have not authenticated, and
closes the oldest.

**Test.** `tests/server/test_listener.py`. It fails on 0.6.0. The tester's script now passes.

**Cost.** A flood also closes Prometheus's idle connection, which it must open again.

**Attempts and alternatives.** The first test only required the stop to commit, and passed on 0.6.0, probably because the client
retried until an idle connection of the process expired. It now also bounds the descriptors.

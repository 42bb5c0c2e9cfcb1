# t-core-2: a graceful stop cost the submissions of its last 0.5 s their slots

**Found by** a model tester: 20 devices were told `PENDING`, their replica got SIGTERM at once, and the round decided none of them.

**Cause.** The mirrors poll every sixtieth of a round, and the gateway exited without waiting for that.

**Fix.** A gateway that holds submissions closes the devices' sockets, and then serves its peers for one more second. The tester's script now has 20 of 20.

**Limits.** A crash still loses that interval, which docs/architecture.md now states. Only a copy before each reply would avoid it, at a round trip between replicas for every submission.
With `round_seconds` above 60, the interval exceeds the second. A longer wait would reach the supervisor's timeout of 2 s.

**Cost.** Such a gateway stops a second later.

**Test.** `tests/server/test_gateway_stop.py`.

# counter-2: A C fetch's own retries hid it from the counts

Found by a model tester on a live cluster. With 10 s of delay each way, 6 devices held a lease, and `unstopped_count` was 0 after a stop just after their fetches.

**Cause.** `fetch` exited at the first reply. A retry in flight has a higher counter, and its reply with the stop was never read. A `submit` missed a revocation in the same way.

**Fix.** Before they print a lease or an outcome, both commands wait for the reply to their last request (`wait_for_last_reply`), and apply a stop or a rollback in it.
They send nothing more, and keep their result if that reply is lost. The tester's script now counts 6 of 6 devices after a rollback, a stop and a revocation. With the previous program it counted 0 each time.

**Failed attempt.** The collector kept each permitted report until one that was 1,500 s later. That needs no new firmware, but failed 39 tests, because devices that had received a stop stayed counted.
While the version is unchanged, a retry looks like a new fetch. The activity `off` proves nothing either: a device reports it in the fetch that obtains its permission.

**Cost.** If the round trip exceeds the first retry's delay of 1 s, a command takes up to one more round trip, or two and 1 s if the reply is lost.

**Tests.** tests/c_client/test_retries_in_flight.py.

**Open.** The C program of 0.6.0 still exits early. Its expected failure is in tests/known_issues/test_delayed_fetch_in_gap.py.
A reply that arrives after the wait, or after a kill, is lost as in [count-7](count-7-lost-reply-hides-rolled-back-device.md).

**0.8.0** closes this bug: see [acknowledged-stops](../../decisions/acknowledged-stops.md).

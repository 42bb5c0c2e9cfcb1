# signal-3: A pause lengthens the wait of a C `fetch`

Found by a model tester, as a regression of the fix of counter-2. After a pause of 20 s and a lost retry, a fetch took 46 s instead of 22 s.

**Cause.** The round trip is measured until the reply is read. `SO_TIMESTAMP` has not been tried.

**Test.** `test_pause_does_not_count_as_round_trip_time` in tests/c_client/test_retries_in_flight.py is expected to fail.

**0.8.0** closes this bug: see [c-state-machine](../../decisions/c-state-machine.md).

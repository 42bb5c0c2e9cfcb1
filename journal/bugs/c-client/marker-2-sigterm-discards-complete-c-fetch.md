# marker-2: SIGTERM discarded a complete C `fetch`

Found by a model tester, as a regression of the fix of [counter-2](../stop-counts/counter-2-retries-hide-c-device.md).
With a round trip of 10 s and SIGTERM after 15 s, as from `timeout 15`, no `fetch` printed a result.

**Cause.** The wait for the reply to the last retry precedes the output, and allowed only for `--timeout-seconds`.

**Fix.** SIGTERM ends that wait. The `fetch` applies the queued replies, prints its result and exits with status 0. If it would need another request, the signal terminates it.
In the tester's script 10 of 10 such fetches now print a lease. SIGINT and `submit` are unchanged.

**Cost.** As with `--timeout-seconds`, a stop that arrives after the shortened wait is lost ([count-7](../stop-counts/count-7-lost-reply-hides-rolled-back-device.md)).

**Test.** `test_sigterm_during_the_wait_completes_the_fetch` in tests/c_client/test_retries_in_flight.py.

**Open.** SIGKILL during the wait still discards the result, and so does SIGTERM in a `fetch` that reports a rollback, on every repeat. `--timeout-seconds` avoids both.
The second case is deliberate. timeout(1) returns 124 whatever the program's status, so the caller may keep its old parameters.
Completing that `fetch` would create `state/permission` for rolled-back parameters, and no later `fetch` would print `is_rolled_back`.
The expected failure is `test_c_fetch_prints_its_download_after_a_rollback_despite_sigterm` in tests/known_issues/test_clients.py.

**0.8.0** closes this bug: see [c-state-machine](../../decisions/c-state-machine.md).

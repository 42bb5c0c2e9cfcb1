# counter-3: A delayed request replaced a newer fault

Found by a model tester on a live cluster. With one request delayed by 9 s, 12 of 12 faulty devices showed as `latest_version`.

**Cause.** The last answered report gave the activity and the fault.

**Fix.** `read_rows` takes `faulty`, and `list_faults` the fault, also from a retained report with a higher counter. Reports of release 0.6.0 have no counter, so there the last one decides.
The tester's script now shows 12 of 12 as `faulty`.

**Cost.** A repaired device whose counter restarted under the same key shows its fault until it exceeds the old counter or fetches 25 minutes later.

**Tests.** `test_delayed_request_replaces_no_newer_fault` and `test_fetch_that_is_not_known_as_older_clears_a_fault` in tests/server/test_delayed_fetches.py.

**Open.** A delayed request still replaces any other activity. In the script, 12 stopped devices showed as `latest_version` and unstopped until their next fetch.
Preferring the higher counter's `off` was rejected by reading: it would conceal the activity of a device whose counter restarted.
The expected failure is in tests/known_issues/test_delayed_fetch_in_gap.py.

**0.8.0** closes this bug: see [acknowledged-stops](../../decisions/acknowledged-stops.md).

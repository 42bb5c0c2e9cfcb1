# counter-3: A delayed request replaces a newer fault (open)

Found by a model tester on a live cluster. With one request delayed by 9 s, 12 of 12 faulty devices showed as `latest_version`.

**Cause.** The last answered report gives the activity and the fault.

**Fix to try.** Show a fault from either the last report or the one with the highest counter.

**Test.** The expected failure with this ID is in tests/known_issues/test_delayed_fetch_in_gap.py.

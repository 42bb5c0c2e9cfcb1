# counter-2: A C fetch's own retries hide it from the counts (open)

Found by a model tester on a live cluster. With 10 s of delay each way, 6 devices held a lease, and `unstopped_count` was 0 after a stop just after their fetches.

**Cause.** `fetch` exits at the first reply. A retry in flight has a higher counter, and its reply with the stop is never read.

**Fix to try.** Keep a permitted report until a later request shows that the device knew of the stop, or let `fetch` await its other requests.

**Test.** The expected failure with this ID is in tests/known_issues/test_delayed_fetch_in_gap.py.

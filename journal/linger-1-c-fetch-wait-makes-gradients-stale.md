# linger-1: the wait in C `fetch` makes gradients `STALE` on slow links (open)

Found by a model tester of the fix of [counter-2](counter-2-retries-hide-c-device.md), whose cost it is.

## How it showed

In one run with rounds of 1 s, `max_version_lag` 60 and 9 to 11 s each way, 1 of 12 gradients was applied, against 11 of 12 before that fix.
0.6.0's program also had 1 of 12. At 7 s each way all were applied.

## Cause

`fetch` waits for the reply to its last retry before it prints the version, which is then almost one round trip older.

## Why it is open

No fix was attempted: it was reported minutes before the last change to the product.
Removing or shortening the wait restores counter-2, in which the cluster counts an acting device as stopped. That is a wrong answer, and `STALE` is not.
The likeliest fix is to save the round trip in `state`, so that a slow link gets no early retries.

## Test

`tests/known_issues/test_clients.py::test_retries_do_not_delay_a_c_fetch_on_a_link_that_was_slow_before`.

# linger-1: the wait in C `fetch` makes gradients `STALE` on slow links

Found by a model tester of the fix of [counter-2](../stop-counts/counter-2-retries-hide-c-device.md), whose cost it is.

## How it showed

In one run with rounds of 1 s, `max_version_lag` 60 and 9 to 11 s each way, 1 of 12 gradients was applied, against 11 of 12 before that fix.
0.6.0's program also had 1 of 12. At 7 s each way all were applied.

## Cause

`fetch` waits for the reply to its last retry before it prints the version, which is then almost one round trip older.

## Why it is open

Removing or shortening the wait restores counter-2, in which the cluster counts an acting device as stopped. That is a wrong answer, and `STALE` is not.

Two prototypes were each run once against a scripted gateway with a round trip of 4 s, where `fetch` takes 12.5 s if the replies to its retries are lost. Neither was kept.

| Attempt | Gain | Why it fails |
|---|---|---|
| Print the version before the wait | The line appears after 4.0 s | With a rollback in the reply to the retry, it printed the rolled-back version with `may_act: true`. Firmware that reads the last line gains nothing: the exit was still at 12.3 to 12.5 s |
| Save the round trip in `state`, and delay the next fetch's first retry by twice that | The second slow fetch takes 4.1 s | It also delays failover. After the link recovered and one reply was lost, a fetch with `--timeout-seconds 8` failed, where it now takes 1.2 s. A stop would arrive that much later. The first slow fetch still took 12.4 s |

## Test

`tests/known_issues/test_clients.py::test_retries_do_not_delay_a_c_fetch_on_a_link_that_was_slow_before`.

**0.8.0** closes this bug: see [c-state-machine](../../decisions/c-state-machine.md).

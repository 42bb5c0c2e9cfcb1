# An overloaded gateway admits the newest first contacts, and finishes its answers first

**Problem.** In [the third cluster](full-size-runs.md#the-third-cluster), fetches took 7 s for 150 s after a restore (scale-3), and a storm with a site lost served 87% in 220 s (scale-4).
Nothing here ran at the full size.

## Causes

`python experiments/overload.py` connects 120,000 of 600,000 devices to two replicas without session keys, whose gateways, archivers and admin processes share one core.
That is 120,000 devices for a core, like a worker's share after the restore. Its first run had a median of 15 s in its worst period, and served 49% in 50 s.

| Cause | Evidence | Change |
|---|---|---|
| The queue of first contacts is many timeouts long. When a request is admitted, its device has left for another replica, which repeats the work | Fetches of up to 21 s, and 18,426 cookies for 1,628 downloads in one period | The newest batch is admitted first. The oldest are dropped, beyond 20,000 or 10 s |
| In each iteration of the event loop, 64 first contacts take several times the 2 ms that answers get. So a device with a session also times out, and becomes a first contact elsewhere | With the other changes alone, the median was still 0.8 to 1.9 s in the overload, against a timeout of 1.6 s. One run | First contacts wait while a confirmed batch is answered, for up to 0.1 s |
| The archiver verifies a large archive from 30 s after its start, with the GIL and at the gateways' priority | It took 11 to 14 of the core's 40 s | A child process at niceness 10 does the scheduled verification. After a report of damage, or if the child fails, the archiver does it as before |
| The deriver of session keys pauses above 20% of a core, which a large fleet's steady load exceeds. But a worker that gets under 20% of a core derived during an overload | The exchange is 24% to 32% of an overloaded worker's profile. The deriver was 10% of a starved one's | It pauses above 70%, and counts the wait for a core |

The deriver cannot help after a restore: the keys of 10,000,000 devices take 13 CPU minutes. It helps a later storm, by at most the exchange's share. I did not measure its rate under a steady load.
A deriver in a child process was not built, because a worker's idle time suffices and needs no further process.

## Results

Three alternating runs of 40 s each, on a machine whose speed varied. The old code is 8d13ed67. No reply was wrong. The changes were not timed separately.

| | `--restore`, old | New | Storm, old | New |
|---|---|---|---|---|
| A fetch's median in the worst 10 s, s | 4.2, 1.0, 1.2 | 0.53, 0.36, 0.42 | 2.3, 2.2, 2.1 | 0.59, 0.48, 0.81 |
| Its p99 in the whole run, s | 19, 1.3, 1.9 | 0.92, 0.54, 0.63 | 3.1, 3.0, 2.8 | 0.95, 0.91, 1.3 |
| Served in 30 s | 69%, 90%, 84% | 85%, 99%, 95% | 82%, 74%, 81% | 91%, 90%, 75% |
| Served in 40 s | 84%, 100%, 100% | 99.9%, 99.8%, 98.9% | 96%, 87%, 94% | 95%, 99%, 97% |
| The p99 with retries, s | 35, 26, 30 | 29, 28, 36 | 35, 37, 35 | 29, 28, 36 |

The first old run also had 52,000 `NO_QUORUM`, which I did not explain. The generator was up to 3 s late with `--restore`, and 4 to 25 s in the storms, so it limited them, above all the last one.
The latencies omit dropped requests, so the last three rows are the fairer ones.

**Cost.** A dropped device waits for its backoff, where a late reply used to reach it, so the last percent can be later. The verification takes longer on busy cores, while the write-ahead log grows, and its child needs an interpreter's memory.
The deriver now takes up to a quarter of a moderately busy worker, in slices of about 2 ms.

## The devices' timeouts

`python experiments/storm_model.py` is a queueing model with the agent's `Link` and the measured admission rate. It reproduces the cluster's plateau and its 87%.
The generator of `bench scale` ignores a cookie that arrives after its timeout, which an agent uses. `overload.py` corrects that, and the model has both.

| Share served of devices without a round trip | 90 s | 180 s | 220 s | Requests in a slow link's first 1,200 s |
|---|---|---|---|---|
| As in the third cluster | 57% | 57% | 86% | 6 |
| Newest first, or devices that use late replies, or both | 69% | 69% | 91% | 6 |
| And timeouts of 0.5 to 1.5 times their length | 83% | 88% | 93% | Not counted |
| And instead, a backoff that doubles | 69% | 70% | 91% | Not counted |
| And instead, timeouts of 4, 12, 12, 12, 12 and 108 s | 87% | 98% | 98% | 8 |

So jitter alone gains little at 220 s: a device has too few attempts, and two fifths of them go to the lost site.
I built the last row and **undid it**. With a delay of 600 s, it failed two cases of `test_changing_addresses_keep_the_share_of_slots`, one with 205,379 bytes against 200,000, and one case of `test_power_cut_at_every_step_…`, which I did not examine.
A new device cannot tell a slow link from an overload. Devices that know their round trip reach 93% in 180 s, and no option gave them more than 95%.

## Long catch-ups

`python experiments/long_catch_ups.py` commits 6,000 versions to three replicas on three cores, and restarts them. Then 600 devices, 100 at a time, download from random old versions, with each request at a random replica. One run.

| Age of the base, in versions | Mean bytes | Median; slowest, s | Refused as `OVERLOADED`; timeouts of 8 s |
|---|---|---|---|
| Up to 600 | 8,940 | 0.23; 3.0 | None |
| Up to 6,000 | 84,291 | 1.3; 66 | 70; 78 of 7,319 requests |

**All 1,200 updates gave the head's digest.** The refusals and timeouts are probably the rate limit: this cluster's round lasts a day, so a device's 64 tokens at a replica never refill. I did not confirm that.
A storm of long catch-ups was not run.

# The cost of a fetch that misses the cache

**Problem.** A device chooses both versions of a fetch, and pays one token for one part. The gateway built the
whole update for each new pair, on its event loop. Benchmarks did not show this: a short run changes few blocks,
but after 21 days all 512 differ from version 0.

**Measurement.** The default policy, 5,120 versions that change every block once, and 300 calls of
`UpdateSource.list_parts` per pattern. Three runs of each version, side by side on a busy machine.

| | Before | After |
|---|---|---|
| An early base and a late target, about 340 parts | 81, 38, 48 ms | 5.2, 4.7, 3.7 ms |
| Two consecutive old versions, one part | 14, 16, 22 ms | 3.9, 5.8, 5.2 ms |
| Peak memory of the process | 447 to 479 MB | 212 MB |

At 8 tokens per 30 s, the medians mean that about 80 hostile devices could occupy a gateway worker before, and
about 750 can now. That is computed, not measured under load.

**Chosen.** Two caches, which leave every byte of every update unchanged:

- A checkpoint shares the cached blocks and their digests, instead of copying and hashing all of them. This is the
  gain of the second row, and of the memory.
- A block's encoded delta is cached by the digests of its two states. A block is constant between its rotations, so
  an arbitrary pair of versions adds at most two new deltas. This is the rest of the first row's gain.

## Bounding what remains

The caches hold about five passes over all blocks, and only lower the price of a miss. Hostile fetches also evicted the updates of
honest agents, and a query for an old sequence number decodes a whole manifest.

| Option | Verdict |
|---|---|
| Charge tokens for a miss | Honest downloads miss too and pace themselves by parts, and 4,000 devices with a small allowance each still fill a worker |
| One allowance per worker, first come first served | Protects online agents, but hostile devices take all of it, and no absent agent can catch up |
| Build updates in a thread | The work is Python, so it would hold the interpreter lock, and it needs the same order of service |
| An allowance per worker, shared fairly by measured time | Chosen |

Updates to the head from version 0 or one of the last 256 have caches that nothing else can evict, and are answered at once. Every other
fetch waits in `FairQueue`, which gets half of the worker. Each device has a virtual clock that advances by 10,000 times its answers' duration,
and the earliest clock is served first. A device that is far ahead of real time sends all its requests through the queue, which covers queries.

`python experiments/fetch_flood.py ARCHIVE --hostile-count N --pass-count P`: one worker on loopback for 40 s, on two cores of a busy machine. Hostile devices
fetch random pairs at their rate limit. Ranges are of three alternating runs. A request that is not served within 10 s of the end counts as lost, and none is retried.

| Hostile devices | Passes in the log | Version | Online agents served | Their median, s | Their p99, s | Returning agents served | Their median, s |
|---|---|---|---|---|---|---|---|
| 0 (one run) | 1 | Both | 100% | 0.05 | 0.10 | 100% | 0.05 |
| 750 | 1 | Before | 100% | 0.18 to 0.39 | 0.96 to 1.23 | 100% | 0.21 to 0.41 |
| | | After | 100% | 0.05 to 0.06 | 0.11 | 100% | 0.07 to 0.08 |
| 4,000 | 1 | Before | 31 to 34% | | | 26 to 36% | |
| | | After | 100% | 0.05 to 0.06 | 0.11 | 94 to 96% | 0.09 |
| 750 | 10 | Before | 13 to 16% | | | 10% | |
| | | After | 100% | 0.06 to 0.07 | 0.17 to 0.18 | 82 to 85% | 0.19 to 0.20 |

The 0.05 s in every row is the wait for the next head confirmation. With 4,000 devices and 10 passes, one run served all online agents with a p99 of 0.21 s, and 73% of the
returning ones. A hostile device's first fetch looks like a returning agent's, so some of those are refused when a flood begins, and retry 30 to 60 s later.

Together with the source address of replies, this costs gateways about 3% more CPU in `fleetgrad bench ingest --cores 2 --offered-rate 2000 --rounds 8 --gateway-workers 1`:
12.4 to 12.8 s before and 13.0, 13.3 and 14.1 s after, where the last run was slower in every process.

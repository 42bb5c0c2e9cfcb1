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

**Not tried.** Charging tokens for a cache miss would bound the cost completely. An honest download also misses the
cache when it moves to another replica, and agents pace themselves by the number of parts, so it changes the protocol.

**Remaining.** The block cache holds the deltas between about five passes over all blocks. In an older log, a hostile
device can cause misses again.

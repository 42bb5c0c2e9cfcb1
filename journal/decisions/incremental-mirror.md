# Mirror pending submissions by cursor, in rounds of up to 5,000 rows

## Problem

The [mirror](pending-mirror.md) copied all that a gateway held at every poll, and was therefore off above 1,000 rows. Sampled rounds have 3,000.
Agents submit 6 to 15 s before a close, are told `PENDING`, and do not send again. With 100,000 online on five replicas, killing two of them shortly before a close
left that round 1,207 of about 1,950 rows, and cutting off two others left 1,141: 42% of the submissions missed their slot, against a goal of 5%.

## Options

| Option | Why not, or why |
|---|---|
| Raise the limit | Each of 5 learners would copy up to 3 MB from the gateways 20 times a round |
| Gateways forward each submission before they answer | No loss at all, but a round trip between sites in every submission, and a new protocol |
| Agents always submit to two replicas | Doubles the upload, and both can be at one site |
| A cursor, so that a poll transfers only new arrivals | Chosen, and the only one built. Each submission crosses once to each learner |

The cursor names the gateway's process, the block and the count of arrivals, so the gateway keeps no state for its readers, and a restart or a rotation repeats everything.
It travels in a header, which release 0.7.0 omits; until log format 2 the old size limit therefore stays. Only agents with a sampled slot are copied,
so unsampled submissions cannot fill the learners. Polls are now 0.5 s apart instead of 1.5 s, which bounds the loss at the last 0.5 s of arrivals.
At the close, the leader omits the copies that it has just pulled.

## Result

With 1,500,000 online on three replicas, the worst round after the leader's death lost 1.1% of its submissions. That kill was not aimed at the submissions' peak.
With 100,000 online, two of five replicas were killed 9 s before a close, and two others were cut off 13 s before one. Those rounds kept 1,936 and 1,963 of about 1,980 rows,
and the worst round of the run lost 5.9%. The faults of the earlier run came 5 and 7 s before their closes, so the two runs are not an exact pair.

At first there was no size limit. `bench ingest`, with 23,000 rows every 2 s, then took 9,455 a second against release 0.7.0's 11,526, and I blamed the copies.
That is not shown: without them, two runs took 9,477 and 11,923. In the first, the gateways used 6 CPU seconds less than their 124, and the learners 8 less than 83, so the limit stays.

# What limits ingest

All figures are from a machine whose cores were shared with other jobs, so they are low and noisy.
[Earlier changes](speed.md#ingest) have their own entry.

## An overrun halved the throughput

One of three runs of release 0.3.0 took 7,300 submissions a second instead of 12,000, and closed three rounds in 11.5 s.
That is 28,000 rows every 3.8 s: about one step and one whole round.

`RoundClock` took every entry that was a whole round late for the end of an outage, and scheduled the next close a
round later. So a step of 1.99 s gave a period of 2 s, and a step of 2.01 s a period of 4.01 s. The idle time added no
rows, because each agent has one slot per window, and those of the next round had already submitted.

| Option | Result |
|---|---|
| Keep the absolute schedule and catch up | Not built. After an outage, empty rounds would use up slots |
| Never wait after a late round | Not built. After an outage, the next round would close before the refused agents return |
| A wait that grows with the overrun | Not built. It removes the jump, but the learner still idles while it is the bottleneck |
| Wait only if the close *began* a round late; otherwise close the next round at once | Chosen. The period is the longer of the round and the learner's work |

The leader also never keeps a close time that is earlier than the end of its own commit. Otherwise a slow append would
look like an outage. The cost of the change: an agent that reads the schedule during an overrun expects up to a round
more time than it gets, and may then wait for its next slot.

`bench ingest --offered-rate 500 --gateway-workers 1 --rounds 14`, with a sleep that stretches each step. The round is 2 s.

| Step | Before | After | Proportional to 419 |
|---|---|---|---|
| 1.7 s | 419 | 419 | |
| 2.1 s, three runs | 237 (236 to 244) | 381 (380 to 385) | 399 |
| 3.0 s | 195 | 301 | 279 |

`bench ingest --rounds 8` overran without the sleep. Both versions ran at the same time, on different cores:

| Run | Before | After |
|---|---|---|
| 1 | 10,800 | 11,700 |
| 2 | 5,400 | 8,200 |
| 3 | 6,400 | 7,800 |

## Why more gateways gained nothing

The table of release 0.3.0 was flat, at 10,700 to 12,000 a second, for three reasons:

1. **The slots.** The benchmark enrols as many agents as fill the slots at the offered rate, so 14,000 was a ceiling. An
   agent whose slot is early in a window often cannot resubmit in time for it. That round has two thirds of the rows.
2. **The smallest cluster has three workers**, which together carry about that much.
3. **The learner.** There is one, however many replicas there are. It took 1.8 to 3.0 s for 30,000 rows here, and
   takes somewhat over 1 s on an idle machine.

So `--loaded-replicas` now sends the load to a part of the cluster, and `limited_by` names each stage that was at least
85% busy. Gateways are sampled as runnable or not, since the CPU time of a process that shares its core hides its saturation.

`bench ingest --round-seconds 1.5 --rounds 8`, one run each unless there are two figures. The cluster had 9 cores in the
first two rows and 18 in the others.

| Loaded replicas | Workers each | Offered | Submissions a second | Busiest gateway | Limited by |
|---|---|---|---|---|---|
| 1 of 3 | 1 | 7,000 | 4,000 | 95% | Gateways |
| 1 of 3 | 2 | 14,000 | 6,400 and 6,700 | 96 and 100% | Learner, gateways |
| 3 | 1 | 20,000 | 12,400 | 89% | Learner, gateways |
| 3 | 2 | 20,000 | 10,200 | 55% | Learner, round size |
| 5 | 2 | 20,000 | 13,300 | 38% | Learner |

The last three rows differ by the learner's share of the machine. Beyond about three workers, further ones add only spare capacity.

An overloaded gateway does not collapse: with 1 s rounds, one worker took 3,600 a second of 5,000 offered, and 4,200 of
9,000. But the rows cannot all have the same offered rate, because a round with under 40% of its slots filled pauses, as it must.

Not done:

- **Resubmitting after a `PENDING` reply.** A submission that arrives between its round's pull and commit is answered
  `PENDING`, and the generator asks again only after nine rounds. The benchmark therefore leaves out some committed
  submissions, usually under 6%. The default load stays as it is, so that releases remain comparable.
- **Preparing the step during the pull.** Rounds that follow each other at once leave no idle time for the preparation.
  It could save about 0.15 s a round, but would compete for the GIL with a pull that has a timeout of 0.4 s.
- **More than 30,000 rows a round.** The entry must fit one etcd transaction, and the learner is saturated at that size.

## On an idle machine

Three default runs gave 11,560 to 11,830, with no outlier. The growth table is in [the manual](../../docs/performance.md#ingest). Its
AVX2 cores are slower than those above, so the learner became the limit at six workers instead of three.

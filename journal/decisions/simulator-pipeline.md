# The simulator, from 76 to 100 times real time

Timings are three alternating runs of `scenarios/murrow.toml` on 32 virtual AVX2 cores, unless they say otherwise. The
machine's speed drifted by up to 15% between sets, so only figures in one row can be compared.

## The roofline

A gradient is three products of 1,536 x 448 x 448, 0.62 GFLOP each. One product takes 8 ms, or 12 ms while the core's
sibling thread is busy. With 120 gradients a round on 30 workers, the products alone need 0.14 s of the 0.30 s that the
goal allows, and whole gradients 0.22 s. No exact shortcut was found:

| Idea | Result |
|---|---|
| Project on the block without a full backward pass | The signs of the basis are a dense random matrix, so the projection is a product of the same size |
| One level of Strassen-Winograd | 8.1 against 6.9 ms with AVX2, and 5.2 against 3.8 with AVX-512 |
| tanh through `exp`, which is twice as fast with AVX2 | 44 (44 to 48) against 40 (37 to 61) ms a gradient; `exp` is the slower one with AVX-512 |
| Activations in step-major order, without a copy | 4% of the forward pass; not worth a second layout |
| 16-bit or table-lookup products in a native module | Not built: the simulator would no longer run the controllers' estimator |

So **the CPU time of a run hardly fell**, 829 to 815 s for the first hour, although batches no longer split by version
and the backward pass keeps its slopes in the cache. The wall time had to come from idle cores.

## What each change gained

| Change | Before | After |
|---|---|---|
| Members run one round ahead; lockstep across versions; enrolment beside the workers' start | 71 (67 to 72) | 86 (82 to 87) |
| Staleness distances on 256 of 1,024 states, the defence prepared in a second thread, the attackers' Gram matrix kept | 76 (70 to 77) | 81 (79 to 81) |
| Workers claim batches from a shared counter | 75 (72 to 79) | 76 (73 to 78) |
| The round's own gradients one to a batch, not two | 58 (57 to 69) | 62 (60 to 65) |
| Workers pinned to cores | 76 (74 to 84) | 83 (79 to 89) |

These are runs of an hour or less, a third of which is start-up. The learner's curvature check and a first window of half
the length arrived meanwhile, and added about 5 s and 2,000 gradients to it. That is why the rows do not chain. The second
row's parts were not timed alone; its phases fell from 193 to 137 ms (`prepare_step`) and from 21 to 11 ms (the attack).

## Running ahead

A gateway only answers requests. So a member cannot be affected by the next commit until one of its requests arrives
there, and up to that event it can run into the next round. `tests/simulation/test_shard.py` checks that agents and
gateway observe the same events as without. Of 116 gradients a round, 55 start early this way. Of the other 61, 57 need
the newest version and are due in the same round, so a longer lookahead would gain nothing.

## Wrong guesses

- **That the serial part was the commit and the attack.** It was mostly `prepare_step`, which had looked free because it
  ran beside the gradients, but took as long as they did.
- **That 31 batches on 30 workers explained the wait for gradients.** Rounding the count to 30 and then claiming batches
  dynamically both changed nothing. A trace showed that rounds with at most 30 batches waited almost as long, 0.17 s: the
  median pair took 0.12 s and the 98th percentile 0.18. Single gradients cut the wait by 0.02 to 0.03 s, and they need the
  shared counter, since cores differ by half in speed.
- **That a lower priority for the gradient threads would shorten the calls to the workers.** A steady round took 0.262 s,
  0.272 with `nice(5)`, 0.264 with `SCHED_IDLE`, and 0.255 pinned.

## What is left

A steady round is 0.02 s to answer the agents, 0.15 s for its own gradients, 0.03 s for two submissions, 0.01 s for
the attack and 0.04 s for the step. Over 6 hours the cores are 75% busy, so perfect overlap would give about 135.

## The demo on two cores

With a busy loop on each core, as a model of a slower machine, one run each:

| Settings | Paused rounds |
|---|---|
| 8 times real time, 16 episodes; before and after the changes above | 14 and 12 of 54 |
| Agents ask for their gradient 1.2 s ahead, not 0.4 | 22 of 54 |
| 6 times real time | 11 of 40 |
| 6 times, and 1.2 s ahead | 7 of 41 |
| 6 times, and 8 episodes (chosen) | 4 of 40 |

It was throughput, not latency: a round has about 78 rows and needs 61, so a short backlog pauses it. The price is a
return of -2.90 instead of -2.82, against the thermostat's -4.12.

## Back under 100

Release 0.3.0 measured 98.6. Hedged submissions add datagrams and about 2% more gradients. Raising the cyclic collector's threshold in the workers,
which had helped the live fleet, gave 93.0 (87.0 to 93.9) against 89.7 (85.1 to 92.9) over 1.5 hours. The ranges overlap, and the fastest runs differ by 1%, so it was reverted.

A profile of one gradient with AVX2 kernels left little to gain: its matrix products take 26 of about 30 ms, the slopes 1.2, and
tanh, the bias and the copies 0.5 each. A fused native kernel could save a tenth at most. Submitting the honest gradients while the
adversaries' are computed would save about 0.006 s a round, by the phases of a trace. Neither was built. With AVX-512 the three large
products take 4.6 ms each instead of 8.1.

## Release 0.5.0: 45% of the core-hours, not a quarter

Both releases ran `simulate scenarios/murrow.toml --attack none --workers 8` at the same time, on each of two 8-core AMD EPYC machines with AVX-512.
0.4.0 took 0.86 and 1.08 core-hours, and 0.5.0 took 0.39 and 0.49. A gradient has a sixteenth of the episodes, but a round has twice the rows.

| Share of the CPU time | 1 worker | 8 workers |
|---|---|---|
| The agents' gradients | 44% | 47% |
| Of all time, fitting their models, once in each worker | 6% | 6% |
| The learner | 18% | 20% |
| Agents and gateways | 15% | 14% |
| The network's three matrix products, wherever they are called | 43% | 44% |

No other line has more than 2%. A product with 96 rows costs as much per row as one with 1,536, so the backward pass and the projection are at the roofline. The forward
pass has 4 to 64 rows per version, and with 4 it costs 2.4 times as much per row. Larger batches could save about 7% there, but change every seeded result. Sharing the
fitted models between workers could save at most 6%. Neither was built, because both together would leave the ratio near 0.4.

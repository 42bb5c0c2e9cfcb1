# Speed of the gateway and the simulator

Timings are three alternating runs on an idle 32-core machine, unless they say otherwise.

## Ingest

The limit per submission is about 15 microseconds: two AEAD calls and two system calls. In one process the core took
140 (receive 27, answer 31, list 3, close 35, archive 1, acknowledge 43). A live gateway takes about 300, with first
contacts, head confirmations, the event loop and every worker's pass over each manifest.

The first `bench round` showed a surprise: etcd used more CPU than the gateways (25 s against 18 s), nearly all of it
for head confirmations at 40 a second per worker.

| Change | Reason |
|---|---|
| `1aa8f98`: one confirmation per 100 ms, not 25 ms | etcd's CPU under `ingest` fell from 14.5 to 11.2 s. It adds about 35 ms to a fetch, on links of at least 500 ms |
| `d82390d`: a higher threshold for the cyclic collector | A list comprehension over 20,000 records showed 0.38 s in the profile, which looks like collection |
| `3da9fb7`: one digest and one schedule per waiting request | Both were computed twice |

Together they seemed to give 7,640 (7,140 to 9,680) to 9,860 (9,190 to 10,580) a second. Timed one by one later, on
the four consecutive commits, only the collector's threshold helps:

| Commit | Submissions a second | etcd's CPU | Gateways' CPU |
|---|---|---|---|
| `4a1a428`, before | 10,400 (9,950 to 10,500) | 14.2 s | 101 s |
| `1aa8f98`, fewer confirmations | 10,040 (8,760 to 10,300) | 10.5 s | 104 s |
| `d82390d`, the collector | 11,330 (11,280 to 11,500) | 10.2 s | 102 s |
| `3da9fb7`, one digest | 10,150 (10,080 to 10,250) | 10.6 s | 98 s |

The last row is lower in all three runs although it does less work per request. The cause was not found.

Not done:

- **Answering submissions without a confirmation.** Safe for outcomes, but half of real traffic is fetches, so the
  confirmations would continue. It would speed up only the benchmark, and let a replaced key be served for a moment.
- **Calling libsodium past PyNaCl's argument checks.** Perhaps 8 microseconds of 300, through a private module.
- **A native gateway.** The live profile is flat: no function has more than 7% of the samples. At 2,500 times
  Murrow's rate this is not the critical path, so it stays 20 times above its limit, in plain Python.

The first version of the benchmark gave every agent a slot in every round and lowered the adversary fraction to match
the offered rate. That tunes the product to the load; it now uses a real window of four rounds.

## Ingest fell back to the baseline

Release 0.2.0 took 8,400 submissions a second, and `33c7887` took 9,800. The learners' logs showed two causes.

1. **The step overran the round.** The filters added since the baseline make about ten passes over the round's rows,
   and each allocated a new 100 MB matrix. A step on 28,000 rows took up to 2.6 s of a 2 s round, and a missed round
   restarts the schedule. SciPy's `strmm`, which whitens the rows, also holds the GIL: 0.19 s with one thread and
   0.24 s with four.
2. **Acknowledgements made the next pull time out.** A worker answered its 4,600 waiting requests in one callback
   of about 0.5 s, each with an SQL lookup. The learner waits 0.4 s, so rounds lost whole workers, and some paused.

`bench ingest --rounds 8`. Each row adds one change to the row above; all are `15b1a40` with changes reverted or added.

| Change | Submissions a second | Gateways' CPU | Learners' CPU | Pulls of 0.3 s or more, of 36 |
|---|---|---|---|---|
| Before | 8,400 (6,400 to 10,700) | 95 s | 23 s | 11 |
| `a769ad7`: row-wise work in chunks of 512 rows, on up to 8 threads | 10,300 (9,700 to 10,500) | 109 s | 35 s | 15 |
| `5c0117f`: acknowledge from the last manifest, without SQL | 11,700 (11,400 to 12,000) | 98 s | 37 s | 3 |
| `11b5c7d`: acknowledge in slices of 2 ms | 12,100 (11,600 to 12,100) | 107 s | 37 s | 0 |

The last gain is inside the range before it; it stays because no pull was late. CPU time is over the whole run, so it
rises with the throughput. The threads cost the learner 15 to 30% more CPU per step.

The wrong guess was that the step was the only cause. In a first comparison the threads alone gave 9,600 (8,300 to
10,300) against the baseline's 9,300 (8,800 to 10,600), because the pulls then failed instead.

The step alone, on 28,000 x 897 and 8 cores of a busy machine, one run each:

| | Preparation | Decoding | Step |
|---|---|---|---|
| Before | 0.21 s | 0.06 s | 1.46 s |
| Whitening as triangular panels of NumPy products, the history and the copies in chunks | 0.12 s | 0.06 s | 0.70 s |
| Also the staleness correction, and the history's sums never built as one matrix | 0.14 s | 0.06 s | 0.71 s |

The last row gained nothing there. It stays because it removes two of the large allocations: in a live learner on that
virtual machine, the first write to a new matrix had a third of the samples. Up to 4,096 rows nothing is chunked, so
Murrow's rounds and the history's sample of 3,000 give bit-identical results.

Not done:

- **Threads in BLAS.** One line, but `strmm` would still hold the GIL, and with it the election's heartbeat.
- **Making glibc keep the freed matrices.** The learner would hold its peak memory for ever after one large round.
- **One lookup per batch of new submissions.** The remaining query is about 8% of a gateway's time.

The load is now the limit. Each of its 112,000 agents has one submission in flight, so when acknowledgements arrive
after the next burst has begun, about every fourth round has 19,000 rows instead of 27,000. A blocking profiler
(`py-spy record`) slowed the worker until it refused requests; the gateway's figures come from `SIGPROF` samples.

In the final comparison, release 0.3.0 took 12,000, 7,300 and 12,300 a second, and the baseline 10,500, 9,800 and 10,700.
The slow run closed three rounds in 11.5 s, so overruns are rarer but not gone. Its logs were not kept. The host withheld
199 s of CPU time during the nine minutes that held that run, but also 186 s during those of the first, so that proves nothing.

On 16 cores, 3 and 5 replicas with one and two workers each took 7,500, 8,600, 8,900 and 8,600 a second before these changes.

## Operator commands on a million devices

CPU seconds in one process, three alternating runs on a busy machine, `f7df9d4` against `7faa075`.

| Change | Before | After |
|---|---|---|
| The check at start-up leaves the devices to the reads, which verify them | 3.0 (2.5 to 4.8) | 1.0 (0.8 to 2.1) |
| A substring test before the labels are parsed; a search without a match | 3.0 (1.9 to 3.8) | 1.9 (1.6 to 2.0) |
| The complete check keeps a hash per device, and decodes each entry once | 15.0 (14.9 to 18.2), 1,226 MB | 14.5 (11.5 to 17.3), 372 MB |
| It also compares the labels as text | 14.5 (11.5 to 17.3) | 12.7 (9.6 to 13.0) |

The complete check is nearly all of a first backup, and runs daily in each archiver, so its memory mattered most.
Enrolling the same file again spent 18 s in random index lookups; in agent ID order the command fell from 34 s to 26 s
(one run each). `agents revoke --label` fell from 12.4 s to 9.3 s, and its profile is flat.

What failed: the remaining 1.6 s of a search verifies the skipped rows, and the guess was that the calls of Python's
`crc32` cost that. They take 0.3 s; SQLite takes 1.2 s to build the text that is hashed, and `printf` or `hex` in place
of `quote` changed nothing. Only a label index with its own redundancy would avoid the scan, which needs a new archive
format. The rest of `cluster up` is the start of 18 processes: the imports alone take 3.5 s of CPU per replica.

## A reconnection storm

With one of five replicas down, the last of 150,000 new agents was served after 73 s; the goal is 60. An agent that
knows no round-trip time waits 4, 12 and 36 s, so that was three failures in a row. It could pick the dead replica again,
and all agents timed out into the survivors at the same instant. With a fixed stride through the replicas and up to 8 s
of jitter on the first retry: 28 s. One run each, both changes together.

Two later runs took 70 and 59 s. In each, one surviving replica's gateways lost their head confirmation during the
storm. The second run's logs were examined: that machine had 514 s of steal time against 1,050 s of work, and it was the new
leader. [The causes](reconnection-storm.md) have their own entry.

## What the scale benchmark left out

Its fetch percentile covered only the fetches that were answered. The ones sent to the dead leader were missing, and
those are the ones that a leader's loss affects. It now also counts them, and reports the percentile from each agent's
first attempt.

## The aggregate at full size

The error had been compared with CAF's at 1,000 x 4,096 only, because a pass of CAF over 3,000 x 200,000 takes over a
second. CAF needs only the rows' inner products, so on the Gram matrix a pass takes milliseconds at any width; the
errors agree with the direct code to 0.002. The first full-size run showed that ours was worse, 4.52 against 3.77, under
mimicry at 2 sigma on the first eigenvector. At 3,000 x 4,096 that case gave 1.4 to 1.8. A tighter Frank-Wolfe tolerance
in the aggregate brought it to 1.33, and the full size is now the benchmark's check.

## The simulator, to 76 times real time

| Step | Times real time | Note |
|---|---|---|
| Each process computes its own members' gradients | 48 | 375 rows of 32 episodes; only 16 of 32 cores busy |
| Gradients dealt evenly to all processes, four per batch (`e202716`) | 40, against 45 before it | Half-hour runs; inside the old range. No gain |
| Two per batch, glibc keeps freed memory, and rounds of 125 rows of 64 episodes | 76, against 50 | Mostly the third: a third fewer episodes per round |

The wrong guess was that imbalance and small batches explained 31 ms of CPU per gradient, against 10 ms on the
development machine. A direct test on the benchmark machine, for 32 episodes:

| Processes | The three matrix products | Whole gradient, batch of 1 | 2 | 4 | 8 |
|---|---|---|---|---|---|
| 1 | 9.9 ms | 19.5 | 17.7 | 17.8 | 17.4 |
| 30 | 14.9 ms | 28.5 | 25.0 | 26.7 | 25.4 |

That processor has half the vector width, and slows by half again when all cores work. A gradient is at 60% of the
matrix-product limit whatever the batch, and keeping freed memory gained 0 to 6% there. Even dealing stays, because
with 112 gradients over 30 processes the busiest would otherwise get twice the mean; that was not timed separately.

[The way to 100](simulator-pipeline.md) has its own entry.

On two cores of a busy machine with AVX-512 and `OPENBLAS_CORETYPE=Haswell`, `scenarios/small.toml` took 91 s (85 to 98) with
release 0.2.0, against 103 s (97 to 118) with 0.1.0, and `fleetgrad demo` committed in 37 of its 40 rounds. On 32 cores,
0.2.0 ran all of `murrow.toml` at 104 times real time (102 to 106), and 0.1.0 its first hour at 74 (71 to 75).

Release 0.3.0 runs all of it at 98.6 (98.2 to 98.7), below the goal. In alternating runs of the first hour it is 2% slower
than 0.2.0, with 1% more CPU time and 1% more gradients. The other 3% may be the host, on which 0.2.0's first hour also fell
from 83 to 80. The six hours were not alternated, and the difference was not profiled.

## Release 0.5.0: the benchmark's load triggered the automatic rollback

`bench round` committed 4 and 5 of 12 versions in two of three runs. The load replayed version 0's mean gradient, so `simulator_fall` rose
by 0.1 a version and the learner rightly rolled back at version 10. The failover benchmark and the fault testbed do not use that load.

The slow rounds afterwards came from the generator. It learns versions only from applied outcomes, so after a rollback all its submissions
are stale. A round with too few rows stays open for 0.8 rounds, which is 1.6 s. The generator also ignores a pending reply and asks again only
after 6 s, which fits the 5.6 s delays and the submissions left unacknowledged at the end. That part was read from the code, not traced.

| Load | `simulator_fall`; above 1 rolls back |
|---|---|
| Constant mean | 1.0 at version 10 |
| Sign alternating with the version | 0.99 at version 21: the steps do not cancel |
| Zero mean, constant colluders | At most 0.06 in 58 versions |
| Zero mean, alternating colluders (chosen) | At most 0.02 in 58 versions; a step still changes 74% of the block |

`round`, `ingest` and `scale` now fail if a measured round pauses. In `round`, the learners used 21 CPU seconds against 11 in 0.4.0.

Threads now scale and center the covariance sample, with bit-identical results. Their gain was not timed alone, and the aggregate still takes
1.03 and 1.12 s, since a coalition causes a second Gram matrix. The second run skipped the untimed CAF reference.
Two runs of `bench simulate` reached a timeout after about 300 s, with about 5 cores busy. The serial learning step is the suspect; it was not profiled.

### The final learning step

Three alternating runs without warm-up. The aggregate ran with its untimed CAF reference stubbed out, which also disables the check against CAF's error.
Each commit simulated the first hour of its own `murrow.toml`: 4 episodes per gradient in `56ce52c`, 64 in `47e2900`.

| | `56ce52c` | `47e2900` |
|---|---|---|
| Aggregate, slowest attack | 1.13, 0.97, 0.97 s | 0.89, 0.99, 0.88 s |
| Worst error; memory ratio | 2.47; 1.13 | 2.80; 1.02 |
| Simulate | 74.9, 75.0, 77.7 s | 45.3, 52.1, 46.0 s |
| `cpu_seconds` | 383, 384, 393 | 980, 1,006, 978 |
| `serial_cpu_seconds` | 70, 70, 73 | 29, 30, 29 |
| Gradients; final return | 32,600; -2.72 | 15,500; -2.86 |

The aggregate's ranges overlap. The simulator misses its goal: the main thread is busy for 94% of the run, with twice as many gradients. It was not profiled.

`bench round --rounds 12 --round-seconds 2` had a p99 of 0.66 and 0.51 s and committed 12 of 12 versions. The third run reached the series' timeout
after 48 s; the others took 48 and 52 s. In alternation, `33c7887` had 0.76, 1.06 and 1.06 s, with its own nonzero-mean load.

### Figures moved from the manual

These are of release 0.4.0 with the earlier load, unless they name another. Round p99 was 0.62 s (`33c7887`: 0.77 s), ingest 11,600 a second
(`33c7887`: 10,900) and the aggregate 1.00 s.

Errors on the same rows, in units of the honest sample mean's, for seed 0. CAF is the benchmark's own implementation.

| Attack | fleetgrad | CAF |
|---|---|---|
| ALIE | 1.07 | 1.22 |
| Inner-product manipulation | 1.20 | 0.97 |
| A shift by the median distance | 1.20 | 0.99 |
| Mimicry, 2 sigma on eigenvector 1 | 1.33 | 3.64 |
| 4 sigma on eigenvector 1 | **2.80** | 2.45 |
| 4 sigma on eigenvector 10 | 1.05 | **3.77** |
| 8 sigma on eigenvector 64 | 1.05 | 2.95 |

Throughput grows with the number of gateway workers, up to about six. Beyond that the one learner is the limit, and a round takes at most
30,000 rows. Each row has two runs of `bench ingest --round-seconds 1.5 --rounds 8 --cores 20`.

| Loaded replicas | Workers each | Further options | Submissions a second | `limited_by` |
|---|---|---|---|---|
| 1 of 3 | 1 | `--loaded-replicas 1 --gateway-workers 1 --offered-rate 7000` | 3,600 and 3,800 | Gateways |
| 1 of 3 | 2 | `--loaded-replicas 1 --offered-rate 14000` | 4,500 and 5,000 | Gateways |
| 3 | 1 | `--gateway-workers 1 --offered-rate 20000` | 6,900 and 8,000 | Gateways |
| 3 | 2 | `--offered-rate 20000` | 12,200 and 14,100 | Learner, round size |
| 5 | 2 | `--replicas 5 --offered-rate 20000` | 12,400 and 15,500 | Learner |

The first three rows are offered two to three times what they acknowledge, so they show throughput under overload.

#### Growth with the fleet

One run each of `bench scale --enrolled E --online O --replicas 3 --gateway-workers 1 --steady-seconds 180` with
release 0.3.0, on 4 to 6 cores of an overloaded machine. Each includes the leader's loss and the storm, and every round committed a version.

| Size | Enrolled | Online | CPU of all replicas | Largest replica | Longest close to entry | Answered fetches, p99 | Storm |
|---|---|---|---|---|---|---|---|
| Murrow Grid | 20,000 | 3,000 | 0.86 cores | 0.69 GB | 0.6 s | 0.56 s | 13 s |
| 3 times | 60,000 | 9,000 | 0.87 cores | 0.78 GB | 0.6 s | 0.34 s | 13 s |
| 10 times | 200,000 | 30,000 | 0.95 cores | 1.14 GB | 0.7 s | 0.37 s | 14 s |

Each further 3,000 online controllers add about 50 MB to the largest replica and 0.01 cores to the cluster.

#### Murrow Grid on a live cluster

One run of `fleetgrad fleet scenarios/murrow.toml --workers 8`: 6 fleet hours at 20 times real time, with every gradient really
computed and the scenario's mixed faults. Three replicas and the agents shared a busy 32-core machine.

| Versions | Final return | Thermostat | Bytes per online hour | Most in any hour | Violations |
|---|---|---|---|---|---|
| 718 in 720 rounds | -2.76 | -4.30 | 13,400 | 32,300 | 0 |

#### Simulate

All 6 hours of `scenarios/murrow.toml` take 214 s (206 to 242) and 1.4 core-hours, start-up included, with every gradient really
computed. A round takes 0.30 s and has about 120 gradients of 2 GFLOP each, whose matrix products alone need 0.14 s of
30 cores. Almost half of them start a round early and overlap with the learning step.

The goal has no margin on this machine: the slowest run was the one whose cores the host delayed most. The first hour is the
slowest, since it has the start-up, more gradients and longer steps.

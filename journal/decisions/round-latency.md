# From the close to the acknowledgement

The goals were a p99 of 0.25 s on two cores, and 0.5 s at 600,000 online. The first attempt missed both at large rounds. The [second](#second-attempt-move-the-work-before-the-close) is at the end.

## Where the time goes

| Stage, in ms, without the corrective steps | 3,000 rows | 12,500 rows on 8 cores |
|---|---|---|
| Pull | 15 | 40 |
| Select | 13 | 80 |
| Decode | 17 | 65 |
| `compute_step` | 115 | 130 |
| Diagnosis | 25 | 120 |
| Manifest and validation | 12 | 60 |
| Append and archive | 45 | 130 |

The computation was timed under a profiler, which inflates it, and the rest comes from the learner's log. Each acknowledgement then takes
0.1 ms of a gateway worker, and no function has more than a fifth of that.

## Changes

| Change | Gain |
|---|---|
| Keep the connections to the gateways open. They expired after 15 s, so each pull made 20 TLS handshakes | 140 to 15 ms at 150,000 online |
| Sort once, build fewer tuples, and compress at level 1 for 3% more bytes | 268 to 202 ms at 12,500 rows with a trivial learner, on a busy machine |
| Keep freed matrices mapped | 132 to about 103 ms at 3,000 rows, with larger thresholds than those chosen |
| Start the preparation 3% of a round after the close, and in every round on a standby | Not measured alone |
| Threads from 1,024 rows instead of 4,096 | 8% on one machine and a loss on another. Dropped |
| Compute the round early, and append it at the close if nothing else arrived | Not built. It would flatter the benchmark, since a real fleet always has a late arrival |

| `bench round`, p99 | 3,000 rows | 250 rows |
|---|---|---|
| 0.5.0 | 0.49 to 0.50 s, and once 0.59 s | 0.19 s |
| The trusted step, all prepared before the close; without the allocator's setting | 0.41 s | 0.10 s |
| And variance-reduced corrective steps, which rerun the simulator after the close | 0.46 to 0.58 s | 0.22 s |

So the corrective steps take back what the rest gained. At 600,000 online, the entry reached the archive after 0.65 to 0.79 s without them.

## Failover with 80 ms between replicas

The worst two of 63 trials took 2.52 and 2.39 s, against a median of 1.02 s. Nothing was changed in etcd's election, whose split votes are the
probable cause (silent-failover.md), so the better tail than 0.5.0's 3.1 s may be chance.

## Second attempt: move the work before the close

Figures are from one core with AVX2 kernels unless stated, on machines whose speed varied by up to a half. [Performance](../../docs/performance.md#round) has the result.

### The roofline

At 3,000 rows, the close was followed by 3.7 GFLOP for the corrective steps, 2.4 to whiten and 1.4 for the diagnosis: 144 ms at 52 GFLOP/s.
None of it needs the last row. What does is about 0.8 GFLOP for the covariance and the coalition search, 0.4 for the trust region, and five passes over 11 MB: about 30 ms.
Two synced writes add 25 ms. An acknowledgement needs one encryption and one system call, about 15 microseconds.

| Change | Before | After |
|---|---|---|
| Replay linearized episodes for the corrective steps | 105 ms | 11 ms |
| LU solves and one float32 eigendecomposition, instead of two in float64 | 33 ms | 12 ms |
| Pull 7% of a round early, and afterwards only later arrivals | 15 ms | 3 ms |
| Decode, whiten and diagnose the early rows at once | 69 ms | A copy of the rows, and the late ones |
| Remember which keys are undecided until the next entry | 6 ms | Not timed alone |
| Send datagrams once per iteration of the loop; six load generators, one run each | 140 ms | 100 ms |
| The same with one generator | 130 ms | 135 ms |

With 3% of 28,000 rows late, the copy and the late rows take 52 ms on 8 cores. Agents aim to arrive at least 20% of a round before the close.
The cache is keyed by submission and not by payload: the benchmark repeats 4,096 payloads, which would have flattered it.

**Wrong guess:** that batching the datagrams was useless. The one generator needs about 45 microseconds to open each of 3,000 acknowledgements, which hid the gain.
The default stays at one, so that releases remain comparable, and `--agents-per-generator` shows the rest.
A gateway's own time is spread evenly over a dozen functions. Calling libsodium without PyNaCl's argument checks would save about a tenth, and was not built because that interface is private.

### The corrective steps without a rerun

Each estimator ran on the same steps of one simulation. A cell is the mean fraction of the full step that it chose, and its root-mean-square difference from the rerun's.

| Estimator | `murrow` | `homes` | `year`, `graded_costliest_episodes` | `murrow`, delays of 300 to 600 s |
|---|---|---|---|---|
| Rerun 32 members | 0.913 | 0.897 | 0.775 | 0.913 |
| Rerun them on other episodes, as the noise level | 0.899, 0.048 | 0.897, 0.075 | 0.806, 0.123 | 0.809, 0.186 |
| Correct only for the lag | 0.996, 0.091 | 0.998, 0.119 | 0.984, 0.254 | 0.950, 0.058 |
| One curvature, measured along the trusted direction before the close | 0.900, 0.021 | 0.875, 0.040 | 0.670, 0.150 | 0.899, 0.026 |
| Linearize the network, and replay the environment | 0.911, 0.015 | 0.897, 0.022 | 0.770, 0.021 | 0.749, 0.208 |

We chose the last row, with two limits. It fails over a lag of 30 versions, so any version before the previous one is rerun, in a large round before the close.
The slow links then differ by 0.022. And a [12, 12] network with 4 blocks took 17% longer steps, so networks narrower than 128 are rerun too.

Fourteen paired runs of `year.toml` (1.5 hours, [192, 192], seeds 501 to 504; no attack, `mixed`, `graded_costliest_episodes` and slow links) gained 1.87 over the thermostat.
The replay changed that by 0.000, with a standard error of 0.004 and a range of -0.030 to +0.026.

### A row's value must not depend on its batch

**Wrong guess:** that a product of fixed shape rounds every row alike. OpenBLAS's AVX2 kernel alternates between two orders of summation every 6 rows.
With the rows along the SIMD lanes instead, only the first and last 8 differ, so each tile has 8 rows of zeros at both ends. The AVX and AVX-512 kernels had no such pattern.
Exact integer arithmetic in float64 would hold for any library, at twice the cost, and was not built.

### Ingest: threads failed again

The preparation took 0.85 s alone, 0.65 s in two threads, 0.8 s in three and 1.0 s in four. Batches of 32 or 64 members scaled no better. Two threads gave 12,083 submissions a second,
but the commits fell from 0.9 to 2.0 s behind the close. So a leader whose preparation needs over a quarter of a round now starts child processes, one for every two cores:
12,331 a second, with commits 0.6 to 0.8 s after the close. Rounds of 30 s never start them.

### The aggregate

SciPy has its own BLAS, and the benchmark gives each library 8 threads, which then spin against each other: 1.22 s, and 1.06 s with one thread for the small solves.
Deriving the reweighted Gram matrix from the first one gave 0.67 s, with the same errors.

### What is left

The archive indexes decisions by agent, so in a large, old archive each row of a round dirties its own page. Inserting 12,500 rows for 600,000 agents took 0.11 to 0.14 s with 2 earlier
decisions each, and 0.32 to 0.36 s with 60, on a busy machine. Pages of 1 KB with a 128 MB cache gave 0.17 to 0.22 s. Committing the entry before its index would take this off the path,
but needs a new archive format, and was not built.

At 3,000 rows the p99 is that of the slowest round: about 0.1 s for the step, 0.03 s for the append and 0.13 s for the acknowledgements. It met the goal in one of three final runs,
and took 0.21 s in one run on a newer processor. At 12,500 rows, the host withheld CPU time around the run that took 0.83 s. So it did in the six-hour simulation.

## The early pull before [steady-rate](steady-rate.md) lowered its limit to 200 rows

For rounds of 500 or more, the leader pulls and whitens the submissions 7% of a round before the close, and afterwards only the later ones. The step does not depend on which were early.

## Third attempt: fewer passes over the rows

On an idle machine, `bench round --submissions 250` had become slower than release 0.7.0: a p99 of 0.133 to 0.145 s against 0.107 to 0.109, and 12 ms more until the entry.
The tail weights and the calibration are new, and take 15% and 10% of that round's computation.

The machine for the work had a load above 100, and one script's CPU time varied by 30% between runs. **What worked** was to run the old and the new code at once on the same core, so that both met the same contention.
Each range is over four such pairs. All entries are bit-identical, and `experiments/gateway_equivalence.py` found no difference in 63,358 lines.

| Change | Measured | Before | After |
|---|---|---|---|
| Encode a reply without its slots and outcomes once; hash a submission once; skip other workers' keys of a manifest; slices of 128 | An acknowledgement | 83 to 97 µs | 61 to 70 µs |
| The same | A submission; a request of `bench gateway`'s mix | 83 to 92; 36 to 44 µs | 73 to 86; 36 to 44 µs |
| Medians and quantiles from one sort, which is nearly all of the gain at this size | 250 rows, from the pull to the entry | 114 to 132 ms | 108 to 123 ms |
| And columns instead of tuples for the selection and the manifest | 3,000 rows | 202 to 248 ms | 183 to 222 ms |
| | 28,000 rows, where the columns are nearly all of the gain | 855 to 912 ms | 779 to 806 ms |
| Prepare the rows of rounds from 200 rows on, instead of 500 | 250 rows, by the profile | | 14% less after the close |
| Keep the pending agents in the order of their last arrival | A pull of the later arrivals | Every pending submission | Only those; not timed |
| Draw no slot again for an agent that has a sampled row | A round of the five machines | 10,400 draws | 4,400; not timed |

On an idle machine, with [steady-rate.md](steady-rate.md) too, in three alternating runs:

| `bench round --rounds 8`, p99 in seconds | Release 0.7.0 | Before these changes, in an earlier series | After |
|---|---|---|---|
| 250 rows | 0.105; 0.113; 0.105 | 0.145; 0.133; 0.145 | 0.110; 0.106; 0.085 |
| 3,000 rows | 0.303; 0.309; 0.291 | 0.341; 0.286; 0.327 | 0.251; 0.269; 0.244 |

**Wrong guess:** that `bench ingest` used 20% more CPU time than 0.7.0 because of the learner or the shorter confirmation interval. The step's preparation is only 4% slower, and the timed rounds used fewer cores.
The totals included the generator's final queries, a phase that 0.7.0 lacks. They now end with the load.

### What is still left

On five machines with 3,000,000 online, before these changes, the last acknowledgement left 537 ms after the close. The round trips need about 140 ms of that. The rest of the step is spread over
the tail weights, the coalition search, the corrective steps, the calibration and the choice of members, none above a quarter of it.

| Option | Why not |
|---|---|
| The trust region on one thread, and the calibration and the members on another | They draw from one generator in turn, so every step would change |
| Threads for the 20 passes over the rows | They take 1 ms each at 3,000 rows. With `bench aggregate`'s BLAS threads they would oversubscribe the cores |
| Calibrate from the previous round's rows, before the close | It changes the algorithm, and the log would have to hold those rows |

# The simulator with a heavier learner: 150 times real time was missed

Release 0.5.0 ran at 48 times real time, with its main thread busy for 70 of 75 s. The trusted step then made the learner heavier still.
Figures for 32 cores are from AVX2 virtual machines, one run each unless stated. Identical settings gave 97 and 84 on two hosts, so compare only
within a table. `benchmarks/simulate_phases.py` prints the phases.

## Core-seconds

One worker's CPU seconds for `year.toml`, on a busy machine with AVX-512 kernels. The two sides of a row ran at the same time.

| Change | Before | After |
|---|---|---|
| One lockstep group per batch, one backward product per version, `einsum` in the projection, 24 members a batch, less cyclic collection (30 rounds) | 67 | 58 |
| Those, fits shared between workers, and no second thread (60 rounds), with `TARGET_BATCH_COUNT` = 20 | 127 | 102 |
| The same with 10 | 127 | 90 |
| The same with 1 | 127 | 80 |

The first row's parts were not timed alone. A batch had run as up to three groups, because adversaries held another task object than honest members.
A transposed product costs 3.6 microseconds a row with 96 rows, and 2.5 with 384. With 30 workers, each worker had fitted each building again.

The batch count trades latency on many cores against CPU time on few. It cannot follow the worker count: batches seed their episodes, and BLAS may round
a row differently in another batch. It is 14, because the learner is the longer path from 12 upwards.

| Failed idea | Result |
|---|---|
| A profile's 25 s of system time were page faults | A run had 11 s, and three malloc settings gave the same. A blocking `py-spy` made it 128 s in another run |
| Forward products in stacks of 4 rows, for the small-matrix kernel | 3.4 against 5.3 microseconds a row at 16 rows with AVX-512, but 9.8 against 5.7 with AVX2 |
| Transposing the product, or copying the transposed weights | Slower from 96 rows with AVX2 |

## Wall time

With a stub learner, a round still took 0.217 s with due batches of 24 members, and 0.166 s with 8. Unpinned workers took 0.198 s. The goal allows 0.200 s.
Early gradients had competed with the due ones while the cores idled during the commit, so they now run during the commit.

**Threads failed.** The first design kept the learner in the main process, with a dispatching thread for each of 17 simulator processes. It reached
58 to 83 over the first hour in six divisions of the cores, on a host that withheld much CPU time. Sampling the states took 95 ms or more instead of 40, and the attack
24 or more instead of 14, which fits waiting for the GIL. The learner now has its own process. It announces its simulator calls, which other processes claim from a
shared counter. A call that was not announced runs locally, so an announcement cannot change a result.

| First hour, with the patch below | Host 1 | Host 2 |
|---|---|---|
| 2 cores for the main process, 3 for the learner, 9 simulators, 18 workers, 16 batches | 97 | 84 |
| The main process pinned too; unrelated phases gained as much, so not kept | 103 | |
| That, with 4, 10 and 16 processes and 14 batches | 101 | |
| The learner may also use the simulators' cores | 88 | |
| Workers also on the cores of 11 simulators | | 82 |
| 12 batches | | 91 |

Two runs with simulators at a lower priority were lost to a starved host.

| All 6 hours, 128 simulator members | Times real time | Preparation | After the close |
|---|---|---|---|
| `c3f7970` | 72 | 293 ms | 112 ms |
| With `experiments/short_critical_path.patch` | 112 | 162 ms | 92 ms |
| `18dc798`: the check's episodes overlap with the metric (`murrow.toml`, another host) | 95 | | |

The patch has corrective batches of 4 members, draws the check's seeds first, and computes the metric in threads. It was not kept: it changes seeded
results, which were being measured by then, and a replica would pay the overhead of eight batches after each close. Reordering the same draws recovered over half of its gain.
A first version of the patch failed `test_default_step_size_is_stable_at_a_long_lag_and_a_high_curvature`. So did the unchanged learner, with 4 of 6 other fleet seeds.

The final learner has 256 members. With it, `4dcac8c` runs all of `murrow.toml` at 84, and its first hour at 78 (78 to 79), against 0.5.0's 51 (46 to 54).
Only one of those five runs of 0.5.0, at 54, was on the same host.

## The roofline

One row through the 448 x 448 layer is 0.40 MFLOP. A round has about 210,000 such rows: 74,000 for the fleet's gradients, 74,000 for the simulator's,
18,000 for the corrective steps, 22,000 for the check and the displacements, 15,000 for the metric and 12,000 for the evaluation. The last three are estimates.
The Fisher matrix adds 2 GFLOP. At the [52 GFLOP/s of a core whose sibling is busy](simulator-pipeline.md), 32 cores need 52 ms, which is 580 times real time.

## What is left

With the patch, the fleet's path took 151 ms: 25 for the agents, 70 for the due gradients, 30 for two submissions and 18 for the attack. Then came 24 ms for the aggregate,
33 for the corrective steps (57 without the patch), 12 for the trust region and 13 for the commit. Half of a round's gradients need the version that the previous
round commits, so these cannot overlap, and a preparation that took no time would give about 120. The goal needs cheaper work after the close, or a native environment
step that makes batches of one member efficient.

## The aggregate

One run took 1.12 s. The norms were computed in one thread, the second covariance faulted in a new 300 MB matrix, and each task of a thread had two rows.
With all three changed, and identical errors, it took 0.94, 1.01 and 0.95 s.
Those four runs were confined to 8 virtual cores. Unconfined, it took 0.86, 0.97 and 0.79 s.

## Second attempt: still missed

The patch above is deleted: its threaded metric is now in the learner, and [replayed episodes](round-latency.md#the-corrective-steps-without-a-rerun) replace its small corrective batches.

| Change | Before | After |
|---|---|---|
| Replayed corrective steps | 57 ms | 16 ms |
| One eigendecomposition in the aggregate | 24 ms | 15 ms |
| Deliver the gradients that were computed ahead before starting new ones | 1.25 further batches a round | 0.35; the fleet's path did not get measurably shorter |
| 11 simulators, 4 cores for the learner and 15 workers, instead of 9, 3 and 18 (1.5 hours) | 86.9 | 88.8 |

A round is now 225 ms of preparation, beside 184 ms for the fleet, and then 79 ms for the commit. Only 30 ms of the preparation is a wait for the simulators. The rest is a chain in the
learner: 40 to sample states, 44 for their derivatives, 35 for the metric, 28 for the displacements, and 30 for the replay and the trusted direction.
**A preparation that took no time would give 114**, because the fleet's path and the commit cannot overlap. The profile is flat apart from the network's products, which have 44% of the CPU time.

# A large round's step runs its independent stages in threads

At 3,000,000 online, the leader computed for 207 ms after the close, on one of its eight cores. That was half of the round.

## Where the time went

A line profile of four recorded rounds of `bench round`, with 3,000 rows of 897 values, of which 90 were late. The profiler adds about a third.

| Work after the close | ms | What it needs |
|---|---|---|
| Selection: keys, decisions, revocations | 23 | One submission each |
| Late rows, and the copy of the early ones | 12 | One row each |
| Norms, and projections on fixed axes | 9 | One row each |
| Gram matrix, eigenvectors and coalition search | 32 | The sample of 384 |
| Tail weights | 24 | The sample |
| Loadings, group weights and the two shrunk means | 14 | The sample, and all rows |
| Corrective steps and trust region | 25 | The aggregate |
| Members and calibration | 18 | The aggregate's weights |
| Manifest and diagnosis | 6 | The step |

**Wrong guess:** that most of it was work for each row, which could move before the close. Decoding and whitening had already moved. Two thirds of the rest do not grow with the rows at all:
they depend on the sample, whose seed depends on every row.

| Option | Result |
|---|---|
| Sample the rows with the lowest secret keys, and compute on that sample early | Not built. Each late row enters the sample with probability 0.13, so 20 late rows leave it unchanged in 6% of rounds. Only the benchmark, which has no late rows, would gain |
| Use only the rows of the early pull | Not built. It moves the close, and late devices lose their slot |
| Norms and fixed projections before the close | Not built. It would save about 5 ms, for several more fields in the learner's interface |
| Cholesky factors and explicit inverses instead of LU | 0.65 against 1.06 ms, and 2.0 against 2.0 ms. They hold the GIL, and every seeded result would change |
| Compute shared products once: the sample's Gram matrix for the tails, and the leave-one-out predictor | Chosen |
| Before the close: the members' factorization, the base version's outputs, and the replay's episodes | Chosen. The last two matter only if most rows lag, which those of the benchmark do not |
| Only the 16 eigenvectors that are used, for a sample above 256 | Chosen: 9.6 to 4.9 ms |
| Keep each submission's class from the early pull (`coordinator/classification.py`) | Chosen. A sampled round also saves one hash for each row |
| Stages in threads, above 1,024 rows | Chosen |

## What stays the same

A stage only reads shared objects, and the two that draw random numbers get their own generators. Whether they do depends on the count of accepted rows alone, never on the cores.
`tests/learning/test_concurrent_stages.py` delays the stages at random, with 1 to 8 threads and refused rows, and compares with a new learner on one thread.
`tests/coordinator/test_early_rows.py` varies the order of arrival and the count of late rows.

Steps of up to 256 rows are bit-identical to those before: 75 steps of three tasks had equal hashes. Above that, the eigenvectors differ in their rounding and sign.
Above 1,024 rows, the voters and the calibration's sample are other draws from the same distribution. The four recorded rounds kept their mean weight and step size to five digits.

SciPy's `lu_solve` shifts its pivot array in place while it has released the GIL, so each call gets a copy. A limit on BLAS threads applies to the whole process, so stages run serially if BLAS has threads.

## Measured

Three alternating runs against commit 1d13ec07 on an idle 32-core AMD EPYC, with the measurements of one run side by side on separate cores.

| | Before | After |
|---|---|---|
| `compute_round` on the recorded rounds, median ms; 1 core, so without the threads | 116; 122; 113 | 98; 101; 99 |
| 2 cores | 130; 147; 112 | 87; 90; 87 |
| 7 cores | 149; 143; 125 | 99; 94; 97 |
| `bench round --rounds 8 --round-seconds 3`: median time to the entry, s | 0.140; 0.166; 0.125 | 0.108; 0.117; 0.106 |
| Its p99 | 0.34; 0.35; 0.26 | 0.28; 0.26; 0.30 |
| Its p99 with `--agents-per-generator 750` | 0.28; 0.28; 0.23 | 0.21; 0.26; 0.21 |
| Its p99 with `--submissions 250` | 0.132; 0.142; 0.115 | 0.112; 0.125; 0.126 |

An earlier series, with five threads for the stages and a host that withheld CPU time, had a p99 of 0.41, 0.39 and 0.31 s before, and 0.29, 0.28 and 0.45 s after.

**Wrong guess:** that the gain would grow with the cores. Alternating within one process on five busy cores, 0, 1, 2, 3 and 5 further threads took 143, 103, 102, 100 and 101 ms.
Most stages are many short NumPy calls, and the eigenvectors hold the GIL. So there are at most two threads, and a caller runs a stage that none has started. Running the three coalition searches as stages was dropped with that.

## The goal of 0.15 s is missed

In the median round of those runs, the entry is computed after 108 ms, a gateway has applied it after 132, and the last acknowledgement leaves after 177. The p99 is that of the slowest round, and one generator opens all 3,000 acknowledgements.

- **The step is a chain:** sample, eigenvectors, coalitions, shrunk mean, replay, rounding, divergence. No link takes more than a fifth of it, and each needs the previous one. A shorter chain needs another algorithm, or native code that releases the GIL.
- **An acknowledgement takes 35 µs of a worker,** spread over the decision's lookup, the agent's next slots, the encoding and the cipher, none above a third. The benchmark has 1,000 for each worker, and the full size 120. Nothing was changed there.
- **The archive and the gateways' poll add 13 ms.** A notification instead of the poll could save about 5.

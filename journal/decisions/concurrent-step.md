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

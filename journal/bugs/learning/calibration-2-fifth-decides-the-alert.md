# calibration-2: A fifth can decide the coverage alert if rows reveal little (open)

The first property test drew the adversaries' parameter uniformly from four decades, and passed. That was luck: the harmful adversaries lie 2 to 4 deviations of a row from the honest devices.
A scan of those offsets failed. The test now draws them, and states the domain in which the property holds. `tests/known_issues/test_calibration.py` has three cases outside it.

The task of `tests/learning/calibration/harness.py` has a range of 1 to 2, whose logarithm is 0.69 wide. A row shows that logarithm with a noise of 1 / `signal`.
Each cell is the worst `range_error` over 6 to 8 attacks, on one seed. The alert's limit is 1.

| `signal` | Fleet over the whole range: highest | Fleet at 2: highest | Fleet at 4: lowest after 30 steps |
|---|---|---|---|
| 0.6 | 0.0 | 0.1 | **0.0** |
| 1 | **1.8** | **3.1** | **0.1** |
| 2 | 0.0 | **1.4** | 1.8 |
| 4 | 0.0 | 0.8 | 2.5 |

At a signal of 1, the rows of fleets at 2 and at 4 have a total variation distance of 0.27. At 0.25, a fifth can make them identical, so no rule on single rows does much better.
Averages for each device would, but not in a fleet whose devices are sampled every few hours.

## After the ridge

`../../decisions/calibration-bias.md` narrows the bug to two of its three cases. These are the same cells, over six attacks without noise:

| `signal` | Fleet over the whole range: highest | Fleet at 2: highest | Fleet at 4: lowest after 30 steps | Fleet at 8: the same |
|---|---|---|---|---|
| 0.6 | 0.0 | 0.0 | **0.0** | **0.0** |
| 1 | 0.8 | **3.4** | **0.0** | 3.3 |
| 2 | 0.0 | **1.3** | 1.8 | 5.0 |
| 4 | 0.0 | 0.6 | 2.4 | 4.9 |

The price is at a signal of 0.6, where an honest fleet at 4 raises no alert either.

## Rejected

- **A barrier:** outside the ranges, undo each move by the 0.4 deviations that a fifth can forge. At signals of 1 and 2, the fleet at 2 then had 1.1 and 0.8. But an honest fleet at 4 was no longer followed at a signal of 1.
  On `programme` under `calibration_reversal`, it held the error at 0.5, which hid the alert, and the gain at 1.42 after 90 rounds, against 1.51.
- **A limit of 1.5** separates the row of signal 2. But `programme` and `fabric` stayed near 1.5 for many rounds under attack, and a hostile majority could move further without an alert. Not run.
- **A lower `_CORRELATION_RIDGE`** makes it worse: with 0.05 and a bandwidth of 0.7, `graded_descent` raised the error on `inventory` to 3.3.

## With 0.9.0's learner

On seed 9511, `fabric` under `calibration_reversal` has a mean `range_error` of 0.37 over 3.6 hours, and an oracle share of 0.76 to 0.83. An honest fleet has 1.96 and 0.95. No further fix was tried.

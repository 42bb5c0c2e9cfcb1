# Alert on how far the calibration has left the ranges, and not on a test of the rows

The first coverage test counted the rows that decode beyond the ranges' nearest point, and alerted above a share of 0.65. Its bound was provable: a fifth changes a share `s` to between
`0.8 s` and `0.8 s + 0.2`. But it was not tied to what the learner did:

| Case | Share | What the calibration did |
|---|---|---|
| `equipment`, `programme` | 0.49 each | Moved several ranges, and recovered most of the gain |
| 70% of the rows negated, on the tests' tracking task (calibration-1) | 0.64 | Moved its one parameter far below the range. The gain fell to 0.29 |

## Options

| Measure | Verdict |
|---|---|
| `separability` | 0.70 on `equipment`, against 0.64 with right ranges, and forgeable |
| The share above | Misses the three cases |
| The calibrated mass outside a range | Not run. An honest fleet at a range's end has 0.5, so any push would alert |
| The mean distance outside | Not run. A fifth of distant devices is a real tail, and would raise it |
| **The median distance outside, in deviations of the range** | Chosen. It is a function of the committed quantiles, so no large correction can lack the alert |

The price is that the bound on a fifth is no longer a theorem. It rests on the robust mean and the thresholds of the update, and `tests/learning/calibration/test_coverage.py` tests it as a property.
It fails where rows reveal little: see `../bugs/learning/calibration-2-fifth-decides-the-alert.md`.

## calibration-1

Gradients cannot distinguish a hostile majority from an honest fleet with a wrong simulator, so the learner follows both and alerts. In that case the alert starts at step 8 to 10 on three seeds, at gains of 0.63 to 0.73.
A first version of the new test demanded it from step 10, and failed with another BLAS kernel. It now starts at the old test's round.

| Old test | New test |
|---|---|
| `test_adversarial_majority_does_not_stop_training`: a gain above 0.8 after 20 rounds | `test_adversarial_majority_leaves_the_gain_or_raises_the_alert`: the same fleet and attack; in every round from 20 to 29, a gain above 0.9 or the alert |
| Expected failures of recorded-25, of recorded-27's error ratio, and of votes-2 | They pass with the calibration, and are normal tests with the same limits and seeds |
| A cluster refuses `simulator.ranges` that miss `member_options` or `options` | `test_job_with_ranges_or_an_exact_simulator_gets_trusted_steps` has both cases, which the fleet now corrects |

A majority that keeps the calibration within the ranges raises no alert, because an honest fleet can lie there. On that task the range's end has a gain of 0.84, by calculation.

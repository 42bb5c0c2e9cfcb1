# recorded-10: `loss_bound` lacked its confidence

**Found by** the project's earlier check of the proofs: it held in 83% to 97% of checks, and not 97.5%.

**Cause.** The differences on `year.toml` have a skewness of up to 49. A sample that lacks the costly days has both a low mean and a low variance.

**Fix.** The bound adds `24 / n` times the part of the largest deviation that exceeds `0.85 log(n)` standard deviations. No bound is valid for all unbounded losses, so this one is calibrated.

Each figure is the lowest coverage over 13 or 14 pairs of versions, with samples of 256 from 25,600 episodes. The fleets had 750 online.

| Bound | Tuning, honest, seed 7201: `year` | `homes` | Held out, `graded_costliest_episodes`, seed 7302: `year` | `homes` |
|---|---|---|---|---|
| Student's t | 82.1% | 94.8% | 79.8% | 90.8% |
| Hall's transformation | 89.4% | 95.6% | | |
| Cornish-Fisher | 87.6% | 95.5% | | |
| Plus `6 / n` times the largest deviation, which doubles the margin for light tails too | 98.1% | 99.8% | | |
| **The fix** | 98.9% | 99.3% | **98.6%** | **99.1%** |

**Test.** `test_loss_bound_holds_if_a_few_episodes_have_most_of_the_loss` in `tests/learning/test_trusted_steps.py`.

**Cost.** The margin is several times wider on buildings. The trusted version would then hardly advance, which would weaken the rollback, so the t bound still chooses it, and no step changes.
For the worst pair, that test preferred the worse version in 2.8% of checks on `year.toml` and 4.5% on `homes.toml`.
An expected failure in `tests/known_issues/test_learning.py` shows it: with lognormal losses, the worse version becomes trusted in 10.9% of checks.

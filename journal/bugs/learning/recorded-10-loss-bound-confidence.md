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

**Cost.** The margin is several times wider on buildings.

## The trusted version

At first the t bound still chose the trusted version, and preferred a worse one in up to 4.5% of checks. We expected that it would hardly advance with `loss_bound`.
It does advance less often, but keeps most of the gain, so `loss_bound` now chooses it. In one honest hour with 400 online (seed 8101):

| | Trusted version | Its gain | The checked version's gain |
|---|---|---|---|
| `year.toml`, version 34 | 6 | 0.206 | 0.273 |
| Version 64 | 6 | 0.302 | 0.317 |
| Version 112 | 85 | 0.285 | 0.295 |
| `homes.toml`, version 105 | 81 | 0.103 | 0.106 |

**Test.** `test_worse_version_rarely_becomes_trusted_if_a_few_episodes_have_most_of_the_loss`, in the same file. The t bound trusts the worse version in 10.9% of its checks.

**Cost.** A rollback needs a loss of half of the trusted version's gain, so it starts lower while that version lags: at 38% of version 34's gain, for example, instead of about 50%.

# A tighter concentration bound

**Problem.** Markov's inequality gave a bound of seven times the root-mean-square norm, which refused 0 of 158,000 rows.

A simulator that covers the fleet gives the distribution of honest norms. These are the shares of honest rows above three bounds for a stated rate of 2%:

| Bound | `year` | `murrow` | `inventory` | Ten agents |
|---|---|---|---|---|
| Cantelli: the mean plus 7 deviations | 0 | 0 to 0.07% | 0.02 to 0.1% | 0 to 0.2% |
| **Vysochanskij-Petunin: plus 4.6 deviations** | 0.1% | 0.6 to 1.1% | 0.2 to 0.5% | 0.7 to 1.0% |
| The members' 98% quantile | 2 to 3% | 9 to 12% | 2 to 3% | 4% |

The quantile would be exact if the fleet were drawn from the ranges, but it is narrower and has other norms. The middle row is the tightest that keeps the rate.
Rows are normalized after the filter, so the bound mainly makes gross faults visible, and pauses a round that they dominate.

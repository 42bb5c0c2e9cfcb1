# Three adversaries among ten

**Problem.** On `small_fleet.toml`, release 0.5.0 reached -150 honestly and -1,029 under `ipm`.

The three identical rows outweigh the mean of seven noisy ones, and the coalition search should have removed them. But it looked only for groups of up to 28%, which is the adversary bound of a
250-row round. This scenario's bound is 30%. The search now follows the round's own bound.

| Gain over the constant action, under `ipm` (1,057 with no attack) | Without ranges | With ranges |
|---|---|---|
| Search up to 28% | 232 | 1,055 to 1,059 |
| No weights at all | 365 | 1,053 |
| **Search up to the bound** | 1,019 | 1,054 |

Either change is enough for this scenario. The second matters for tasks without ranges.

## What following the bound cost

We compared tasks without ranges with release 0.5.0 on equal seeds, and found two regressions.

Pendulum with two of ten agents flipping signs fell from a median of -179 to -246 over ten seeds. The cause was rounding: 0.28 / 1.4 is slightly above 0.2, so the search labelled three rows of ten and not two.
With that corrected, four seeds gave -147 to -214.

The other remains. A usual round of `inventory` has a bound of 30%, so its searches also moved. Its gains after 3 hours, on three seeds:

| | `harm_rarest_group` | `group_reversal` |
|---|---|---|
| Release 0.5.0 | 13.1 to 13.3 | 13.1 to 13.4 |
| **Searches scaled to the bound** | 12.3 to 12.7 | 12.6 to 13.4 |
| The fixed searches, with the rounding error | 12.3 to 12.9 | 8.3 to 12.8 |
| Both sets of searches, after 1 hour | 11.9 to 12.9 | 11.5 to 13.8 |

After 1 hour on other seeds, the fixed searches did restore `harm_rarest_group` (13.0 to 13.4).

## Only small rounds follow the bound

The searches now scale only in rounds of at most 64 rows. In a larger round, 20% adversaries exceed 28% of the rows in under one round of twenty.
These are gains under `harm_rarest_group`, as the mean of the last three evaluations of one hour:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | Mean |
|---|---|---|---|---|---|---|---|
| Release 0.5.0 | 13.28 | 12.42 | 13.03 | 13.54 | 12.78 | 13.13 | 13.03 |
| Scaled in every round | 12.45 | 12.57 | 12.21 | 12.93 | 12.28 | 12.40 | 12.47 |
| **Fixed searches** | 13.24 | 12.62 | 13.41 | 12.83 | 13.04 | 13.13 | 13.05 |

Adding the scaled search to the three fixed ones gave 12.9 and 12.2 after 3 hours on seeds 1 and 2, against 13.2 and 12.5 without it.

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

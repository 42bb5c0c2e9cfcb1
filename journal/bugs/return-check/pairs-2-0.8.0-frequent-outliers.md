# pairs-2 (0.8.0): with a wrong reward in every fourth episode, a harmful policy acts more often than in 0.7.0

- **Found by** a model's review of [the earlier decision](../../decisions/recurring-wrong-rewards.md), which recorded the regression.
- **Cause:** the rule that finds a drop behind frequent outliers failed in three ways. An outlier in the fallback's last episode counted as a season, and cancelled the drop.
  An outlier that won a pair for the policy postponed the next pair. And the drop left the 64 episodes that were compared before six pairs in a row were lost.
- **Fix:** in both clients, the fallback's drop ignores returns of the outliers' size, the comparison covers 128 episodes, and pairs are consecutive while a drop is hidden.
  All three only schedule and scale pairs before their coin, so the bound on false refusals holds. Ignoring the pairs that have an outlier was rejected, because it would break that bound.
- **Cost:** each episode now estimates the scale, and a good policy runs pairs while its returns look like a hidden drop.
- **Test:** `test_frequent_low_outliers_hide_harm_no_longer_than_in_release_0_7_0` in `tests/agent/test_return_check.py`, on other draws than those below.

Each cell is the policy's share of 365 episodes, on 16 devices. Outliers start 100 episodes before the harm. The last column has four good policies that gain only in 15% costly events.

| Check | -300 every 7th | every 5th | every 4th | -1e9 every 4th | -300 every 3rd | Good policies |
|---|---|---|---|---|---|---|
| 0.7.0 | 0.90 | 0.26 | 0.33 | 0.33 | 0.96 | 0.93, 0.88, 0.84, 0.91 |
| 0.8.0 | 0.32 | 0.39 | 0.60 | 0.60 | 0.66 | 0.89, 0.95, 0.58, 0.79 |
| With 64 episodes | 0.12 | 0.22 | 0.32 | 0.32 | 0.57 | 0.89, 0.93, 0.64, 0.80 |
| Without consecutive pairs | 0.09 | 0.14 | 0.27 | 0.32 | 0.60 | 0.89, 0.96, 0.61, 0.82 |
| **All three** | 0.09 | 0.20 | 0.21 | 0.17 | 0.40 | 0.89, 0.95, 0.63, 0.81 |

A first version ignored a fallback's return by its size alone, and so missed a season of the size of a good policy's weekly gain: that policy's share fell to 0.86, against a test's limit of 0.95.
An ignored return must therefore also be eight times the policy's drop. The two partial rows have a factor of four, which gave the same last row.
But four failed the test of an accelerating decline, with 19 refusals in 1,436 pairs on its 20 seeds, and 241 in 26,626 on 300. Eight has the counts of 0.8.0 there: 15 in 1,843, and 238 in 27,557.
Limiting the margin while a drop is hidden changed nothing. Consecutive pairs alone left every fourth at 0.60 to 0.75, on outliers that began with the first episode.

The known issue stays: outliers that precede every episode of the policy, and high ones, still delay a refusal. Good policies with almost no noise are still refused more often than in 0.7.0.

## The remainder is no regression

These are the inputs of the expected failure: 100 episodes without permission, which contain the outliers, and then 50 with a harmful policy. Each cell is the mean number in which the policy acts, on 10 seeds. The test's limit is 13.

| Check | 1e9 every 7th | -1e9 every 7th | -1e9 every 21st | No outliers |
|---|---|---|---|---|
| 0.7.0 | 50 | 50 | 50 | 10 |
| **Today** | 48 | 49 | 42 | 8 |
| Attempt: ignore the episodes without permission | 48 | 48 | 48 | 48 |
| Attempt: the scale is at most that of the policy's own returns | 10 | 43 | 43 | 8 |

The second attempt fixes high outliers, but fails two tests in `tests/agent/test_return_check.py`. A good policy that gains in a monthly event acts in 0.926 of its episodes, against a limit of 0.95,
and a repaired one in 18 of 20, against 19. It was not kept.

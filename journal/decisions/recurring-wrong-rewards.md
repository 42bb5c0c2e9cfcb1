# Frequent outliers no longer hide a drop of the policy's returns; the rest of pairs-1 and pairs-2 is a limit

## Problem

With an outlier in more than 1 of 16 episodes, the check's scale is the outliers' size, and a pair's score is nearly 0 (pairs-2).
That was recorded as a regression against 0.7.0. In 48 cases of outlier, period and history, it was one only for low outliers in the policy's own episodes,
which 0.7.0 kept out of its reference. With high outliers, or any in the reference episodes, 0.7.0 never refused.

## Options

Each cell is the policy's share of 365 episodes. The first four columns are harmful policies, and the last three are good ones.
The periodic cases have 10 devices, on which the constants were tuned. The others have 100, and are in `experiments/return_checks.py`.

| Check | -300 every 14th | every 7th | every 4th | -9999 in 10% | Gain in 5% paid events | In 15% costly events, noise 0.1 | The same, noise 0.01 |
|---|---|---|---|---|---|---|---|
| 0.7.0 | 0.42 | 0.86 | 0.37 | 0.79 | 0.99 | 0.91 | 0.86 |
| Before | 0.82 | 0.75 | 0.80 | 0.53 | 0.92 | 0.95 | 0.82 |
| The sign of each pair | 0.06 | 0.07 | 0.16 | | **0.03** | | |
| After a lasting drop of the policy's returns, the scale is a third of it | 0.09 | 0.14 | 0.52 | 0.23 | | 0.93 | **0.51** |
| **The same, less the fallback's drop** | 0.12 | 0.29 | 0.45 | 0.25 | 0.95 | 0.95 | 0.80 |

A sign statistic beside the mean, with the false-alarm rate split, needs one more pair than the sign alone. It would still refuse every policy that pays a little each day
for a gain in events, which is what demand response does. The first rule on drops mistook a season for harm. It also failed the test of an accelerating decline,
with 18 refusals in 1,658 pairs on that test's seeds, and 61 in 7,818 on 80 others.

The scale is still fixed before the coin, so the false-alarm bound is unchanged. On other draws, the last column was 0.78, and six such good policies had 0.78 to 0.94.
With an outlier in every fourth episode, the check is still behind 0.7.0: 0.45 with -300, and 0.67 with -1e9, against 0.37.

## The limit

A check's decisions depend only on the returns of the arms that it ran. So they have the same distribution in two cases, until it runs an arm in an episode in which the cases differ.

**pairs-2.** Let the policy lose `d` on ordinary days, and let a share `p` of the days return `-x` under the policy. In case A that is a wrong reward in both arms, and the policy is harmful.
In case B it is a real event, which costs the fallback more than `x + d / p`, and the policy is good. The cases differ only in the fallback's episodes on such days.
If those days are random, a check that runs the fallback `n` times has seen none with probability `(1 - p)^n`. A good policy leaves the fallback 8 episodes a year,
so for `p` = 0.1 that is 0.43. Any check that refuses A within those episodes with probability `q` therefore refuses B with at least `q - 0.57`.
If the wrong rewards have ended, no episode of the policy differs either, and only a fallback episode on the day of a former outlier tells the cases apart.

**pairs-1** is the same pair of cases with the roles exchanged: in A the policy causes the costly days, and in B the fallback has them too.
They differ in the fallback's episodes on those days, and 44 episodes are needed before `0.9^n` is below 1%.

The rule above escapes this only where the policy's own earlier returns give more information. Firmware escapes it by recording a reward outside its physical range as NaN.

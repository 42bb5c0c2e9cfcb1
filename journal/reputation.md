# Remembering colluders

Figures are tuning runs: the small network (96 x 96, 16 blocks), seed 1, 3 hours, as gain over the thermostat. Two runs that
differ only in their random draws differ by about 0.005. Results on held-out seeds are in `docs/results.md`.

## Problem

At full size the worst attack kept 0.933, and it was a plain fault: `stale_firmware`. Four more were under 0.97. The history filter
was meant to remove all of them, so the first step was to log what weight the adversaries really had.

| Attack | Gain (honest: 1.535) | Adversaries' weight in hour 1 | After 1.5 hours | Honest weight | Aggregate's norm (honest: 1.50) |
|---|---|---|---|---|---|
| `adaptive_decoys` | 1.439 | 0.41 | 0.21 | 0.92 | 1.13 |
| `compensation` | 1.440 | 0.81 | 1.08 | 0.95 | 1.27 |
| `decoys` | 1.467 | 0.67 | 0.05 | 0.86 | 0.98 |
| `stale_firmware` | 1.467 | 0.42 | 0.13 | 0.96 | 1.48 |
| `drift` | 1.487 | 0.59 | 0.23 | 0.95 | 1.21 |

Recorded rows showed how much was being missed. The squared Mahalanobis offset of an honest building type with a tenth of the fleet
or more is at most 2.3. That of `drift` is 6 to 165, and that of `stale_firmware` reaches 2,750.

**Wrong guess: that detection was the whole loss.** An oracle that gave every adversary a weight of zero from the first round
reached only 1.501 to 1.514. A row with no weight still counted in the mean, so every step was a fifth to a third shorter, and the
honest run is still limited by its step size after 6 hours.

## Causes and changes

| Cause | Change |
|---|---|
| The tests saw rows after the norm weight, which shrinks a long row towards the center. That hid `stale_firmware` as it had hidden ALIE | Tests see rows clipped to the median. The special test for aligned rows is gone |
| Rows without weight diluted the step | Rows under a weight of 0.05 are refused, and the others' weights average to one |
| The direction of `drift` halves its correlation in 12 rounds, and an agent submits every 24, so sums of vectors miss most of it | The reputation filter: one number per agent, and a direction from the last five rounds |
| Residuals were centered on a mean that included the attack, and the noise model learned the attack's variance | Both use trusted rows only |
| Frank-Wolfe stopped within 10% of the optimum | 3% |

| | Honest | `adaptive_decoys` | `compensation` | `decoys` | `stale_firmware` | `drift` | `mirrored` | `mixed` |
|---|---|---|---|---|---|---|---|---|
| Before | 1.535 | 1.439 | 1.440 | 1.467 | 1.467 | 1.487 | 1.483 | 1.472 |
| The first four changes together | 1.535 | 1.512 | 1.511 | 1.511 | 1.517 | 1.517 | 1.491 | 1.502 |
| With the changes for other tasks, below | | | | | | 1.518 | | |
| And the tolerance of 3% | 1.534 | 1.531 | | | | 1.530 | 1.499 | 1.487 |

The first four were not run singly. `docs/results.md` has the reputation filter's own gain, as an ablation.

The tolerance was found through the `aggregate` benchmark. At 3,000 x 200,000 a strong signal ended the search at its first
iterate, and one attack had an error of 4.52 against CAF's 3.64. At 3% it has 1.33.

## The reputation filter: what was tried

These were replayed on recorded rows, which takes 15 s for ten attacks.

| Design | Result |
|---|---|
| Scores in the majority's standard deviations, always active | Finds every attack. But it also finds the honest buildings that the policy hurts: 5% to 11% of the honest weight lost |
| Scores in the noise model's standard deviations, active from a tail influence of 0.12 | No honest loss. A 4 sigma group that the noise model has absorbed scores at most 2.1, and is never found |
| Active on either that influence (0.18) or the fraction beyond 2.5 majority deviations (0.11) | Chosen |
| The direction weighted by each row's posterior probability | Locks on the heaviest honest tail. A 4 sigma group that ramps up over 60 rounds keeps 0.70 of its weight in the next 80 |
| The direction of the top fifth | 0.14 in the same test. Chosen |
| A slower direction (decay 0.9) | Loses a group whose direction changes within 4 rounds: 0.73 against 0.02 |
| A second, ungated score per agent to choose the top fifth | Somewhat faster at 3 sigma, slower for fast directions. Not worth a second table |
| Also trying the round's own direction, without earlier rounds | Keeps a known group that changes direction every round. Chosen |
| A steeper norm weight (fourth power) | No gain under `mixed` (1.469 against 1.470 after 2 hours) |
| Long rows as suspects | Finds the stale third of `mixed` sooner, and refuses more honest rows on slow links. Not used |

Not found by any of them: 2 sigma in a drifting direction, and 3 sigma in a direction that changes within 4 rounds. Those are left
to the pessimistic aggregate.

The thresholds cannot tell a group that the policy hurts badly from an attack. With every delay in 300 to 600 s and a policy that
oscillated below the thermostat for 40 minutes, honest groups reached an influence of 0.3 and the filter refused 4% to 8% of rows.

## False alarms on other tasks

A reviewer's own environments (a bandit, a corridor, tanks) broke assumptions that the building task had never tested.

| Finding | Cause | Change | After |
|---|---|---|---|
| Every honest 100-agent fleet was a coalition, with a mean weight of 0.4 to 0.7 | With fewer agents than coefficients, any fifth of the rows separates along its own mean | Each row is scored without its own term in the direction (a Gram matrix with no diagonal) | Mean weight 1.00 |
| 17% of honest rows refused on the bandit | With a strong signal, honest rows differ in proportion to it, by building and by base version | 0.3 of the signal's norm counts as noise, as in the (G, B)-dissimilarity of Allouah et al. (2023) | 0.8% |
| 38% refused on CartPole at 500 | Most gradients are exactly zero, so the rest look like a distant group | Zero rows take no part in group tests | None, in the unit test |

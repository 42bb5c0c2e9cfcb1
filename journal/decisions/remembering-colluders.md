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
| The direction of `drift` halves its correlation in 12 rounds, and an agent submits every 24, so sums of vectors miss most of it | A tracker: evidence per agent, and a direction from the last five rounds |
| Residuals were centered on a mean that included the attack, and the noise model learned the attack's variance | Both use trusted rows only |
| Frank-Wolfe stopped within 10% of the optimum | 3% |

| | Honest | `adaptive_decoys` | `compensation` | `decoys` | `stale_firmware` | `drift` | `mirrored` | `mixed` |
|---|---|---|---|---|---|---|---|---|
| Before | 1.535 | 1.439 | 1.440 | 1.467 | 1.467 | 1.487 | 1.483 | 1.472 |
| The first four changes together | 1.535 | 1.512 | 1.511 | 1.511 | 1.517 | 1.517 | 1.491 | 1.502 |
| With the changes for other tasks, below | | | | | | 1.518 | | |
| And the tolerance of 3% | 1.534 | 1.531 | | | | 1.530 | 1.499 | 1.487 |

The first four were not run singly.

The tolerance was found through the `aggregate` benchmark. At 3,000 x 200,000 a strong signal ended the search at its first
iterate, and one attack had an error of 4.52 against CAF's 3.64. At 3% it has 1.33.

## The first tracker (commit 0cb7cf7), which failed

Each agent had a CUSUM statistic of its positions along the suspects' direction, counted only while a group was visible. These designs were replayed on recorded rows, which takes 15 s for ten attacks.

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

**That warning was the real result.** In closed loop an excluded building type is served worse, so it stays an outlier, and it also
leaves the noise model. On slow links 17% to 22% of honest rows were refused for the whole run, and with a narrow simulator 22% to 29%. An
independent attacker then steered the tracker on to honest buildings on purpose, and the policy fell below the thermostat. The
replays could not show this, and the twelve attacks that I had tuned on were all blatant in their first minutes.

## The correlation filter

The attacker's other finding was a 2 sigma push with a better estimate of the harmful direction. It kept 0.91, and no filter saw it.

The tracker had needed a visible group before it collected evidence, and evidence before the group became visible. Plain power
iteration on one loading per agent has no such gate. On recorded rows it ranked every colluder above almost every honest agent within
90 minutes. The table has the fraction of agents beyond 3 deviations after about two hours; a coalition gives 0.2.

| Variant | 2.2 sigma, noisy direction | 2 sigma, precise direction | 1.5 sigma | Honest | Honest, slow links |
|---|---|---|---|---|---|
| Linear loadings | 0.19 | 0.03 | 0.02 | 0.01 | 0.13 |
| The long-run direction projected out | 0.11 | 0.01 | 0.00 | 0.00 | 0.04 |
| Only the upper tail of the loadings (chosen) | 0.22 | 0.20 | 0.03 | 0.01 | 0.15 |
| Both | 0.18 | 0.01 | 0.00 | 0.00 | 0.06 |

Projecting out the long-run direction was the elegant guess, since a hurt building type differs in a steady direction. So does the best
attack. The filter instead waits until the step count is ten times the median lag, which on slow links is about three hours.

Closed loop, gain after 4 hours (honest: 1.541):

| | `compensation` | `drift` | 2 sigma, precise | 1.6 sigma, precise | With cancelling | `misdirection` | `mixed` | Slow links, honest |
|---|---|---|---|---|---|---|---|---|
| Everything | 1.534 | 1.535 | 1.502 | 1.462 | 1.523 | 1.531 | 1.501 | 1.464 |
| Without the correlation filter | 1.485 | 1.508 | 1.438 | 1.462 | 1.426 | 1.503 | 1.501 | 1.464 |
| With the history's tests ranked by tail influence alone | 1.531 | 1.534 | 1.498 | 1.462 | 1.518 | 1.531 | 1.486 | 1.461 |

A push of 1.6 sigma is not found, and sets the worst case. A wider dead zone in the aggregate would not help: the honest run's last 5% comes
from signals that are no larger than that push.

Rejected, after 3 hours under `drift` (1.498 without the correlation filter): a history weight that falls with the square, 1.440; that and a noise
model of all rows, 1.426. A cap of `f` on the distrusted rows, with that noise model, changed nothing in 16 cases.

## Reputation by norm

Refused overlong rows used to enter the history at the median norm. An attacker used them to cancel its own sum, or to point the tests at honest
buildings, for free. They now enter no test, and count against their agent directly. Short rows do too: a cluster of them stalls the aggregate
(norm 0.77 against 1.47) and narrows the majority, until the honest tail is the coalition. Tests also see short rows at 0.85 medians. With both, none of
30 runs of `ipm_noisy` collapsed within 2 hours; before, about half of the settings tried had.

## The watchdog

The attacker then collapsed the policy with rows of normal length. The chain is general: a stall, building types that still disagree, 14% of the
agents beyond the threshold, exclusion, more harm, more exclusion. No statistic of the gradients can break it, because "20% are hurt and 20% push"
and "20% push" produce the same rows. Considered and not built:

- A veto for the excluded group. A real coalition would veto the recovery from its own damage.
- Exempting a group whose direction agrees with the simulator's gradient. That gradient is large at the fleet's optimum, so a coalition could follow it.
- Testing whether simulated buildings form the same group. It is the most specific test, and costs 1.5 core-seconds a round.

What differs is the consequence, so the learner watches its simulator's return on 256 fixed episodes while a group is excluded.

At first it limited the damage and did not undo it. With the coalition fraction lowered to 0.10, to provoke the chain, six runs ended after 3 hours at -0.07 to 1.35,
against -3.21 to 1.35 without it. The simulator shows the loss late, and once readmitted, the hurt fifth is exactly what the pessimistic aggregate may drop.
In 18 runs under other attacks it never fired; with a narrow simulator it suspended a right exclusion 40% of the time, and `drift` still kept 0.97.

So the chain must not start. Under the stall, 11% to 12% of the agents were beyond the history's 2.5 deviations, against a threshold of 14%. With the correlation
filter behind it, the history can afford to be less sensitive. The collapsing seed ended at 1.448 after 2 hours with a distance of 3 or 3.4, against 0.577 with the
watchdog alone and -1.381 with neither. A distance of 3 cost 0.01 under `decoys`, `adaptive_decoys` and `mixed`. The distance is now 3.2, and the correlation
filter starts at 12% instead of 10%. The honest fraction still reached 11% in that run: this is a margin, not a proof.

**It is not closed.** Sixteen more runs at a distance of 3.4, with four settings of `ipm_noisy` and four seeds, ended after 2 hours at 1.43 to 1.47 in thirteen cases, at 1.30
and 1.33 with `scale=0.7, noise_scale=1`, and at **0.86** with `scale=0.35, noise_scale=0.8` on seed 4. There no coalition was ever declared. Modern houses, 22% of the fleet, were left
behind by the stall; the limit on small groups and the norm rules took a part of their weight, and the pessimistic aggregate dropped the rest. The attack's direction, minus the round's
mean, is known to the learner. Accumulating each agent's product with the mean of the other rows looked like the cure. Replayed on honest runs it took 8% to 11% of the weight in the first hour, because
the pessimistic aggregate leaves a persistent mean that some buildings oppose. It also needs about 15 submissions, and the damage is done in the first three. It was dropped.

The reported matrix then hit the chain at full size, on one seed of three, and kept 0.60. Its curve was a sawtooth: the gain rose from 0.5 to 0.78 during each suspension, and fell
again when the limit of 120 rounds ended it. So my reading above, that readmitted buildings cannot recover, was wrong: they recover slowly. Counting the limit from the last best
return gave 0.934 on that seed, and on one of five new seeds; the other four never suspended and kept 0.99. The watchdog also fires without need, in about one attacked run in seven.
The longer suspension moved those 20 runs by at most 0.006 in return.

## False alarms on other tasks

A reviewer's own environments (a bandit, a corridor, tanks) broke assumptions that the building task had never tested.

| Finding | Cause | Change | After |
|---|---|---|---|
| Every honest 100-agent fleet was a coalition, with a mean weight of 0.4 to 0.7 | With fewer agents than coefficients, any fifth of the rows separates along its own mean | Each row is scored without its own term in the direction (a Gram matrix with no diagonal) | Mean weight 1.00 |
| 17% of honest rows refused on the bandit | With a strong signal, honest rows differ in proportion to it, by building and by base version | 0.3 of the signal's norm counts as noise, as in the (G, B)-dissimilarity of Allouah et al. (2023) | 0.8% then; see the last section |
| 38% refused on CartPole at 500 | Most gradients are exactly zero, so the rest look like a distant group | Zero rows take no part in group tests | None, in the unit test |

These are not solved. Once such a task is learned, a gradient is either zero or one rare event, and the norms spread over a factor of ten. The norm rules then
refuse 14% to 36% of the honest rows, on the corridor and the bandit with 10 and 100 agents. Those runs still end at the optimal return.

## Where the chain starts

A later trace under `ipm_noisy` (`scale=0.35, noise_scale=0.8`, seeds 1 to 9) showed that the group filters are only its last link. Modern houses' rows are 1.3 to 1.6
medians long, so the norm rules give them a factor of 0.5 to 0.8. The colluders are short and have no lag, so theirs is 1.2 to 1.3. With neither the staleness weights nor the
fall beyond 1.5 medians, the return at version 40 was better on 8 of 9 seeds: -2.93 against -3.08, where an honest run has -2.86. Without only the staleness weights, seed 4
collapsed sooner. Both rules exist for other attacks and for slow links, and this was not run against those, so nothing changed.

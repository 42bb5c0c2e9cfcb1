# Rows lose weight in the tails of the fleet's excess variance

It narrows recorded-2 and majority-2. It replaces the conflict and the weights along the probe of `majority-overrules-the-simulator.md`.

**Problem.** Six-hour runs on a new seed showed that the conflict did little. Under `graded_minority`, `irrigation` gained 1.81 of 2.85, `heater` 1.13 of 1.62, and `leaking_battery` -0.04.
`inventory` had 11.99 of 14.46 after four hours of `graded_descent`. Honest `leaking_battery` fell from 0.17 to 0.13, while its correction decayed to a mean of 0.52.

**Method.** Unless stated, figures are gains from single runs on seed 1, after 60 to 120 rounds of a loop with the real learner and attacks and no protocol. 22% of the rows are adversarial.
On `irrigation`, a run varies by 0.2 between evaluations.

## What the rows showed

Labelling the rows showed that detection was not the limit. Along the harmed group's true gradient, its rows were at +0.47 and the adversaries' at -0.36, against a deviation of 0.06. Both kept half of their weight.
Shrinkage cannot help: it scales both sides alike, so the policy still stops where 12% of the rows balance 22%.

With that true axis as an oracle, trimming only the hostile side gave 0.17 on `leaking_battery`, 2.82 on `irrigation` and 1.52 on `heater`. So the problem is **which side is honest**.

Gradients cannot answer that. Adversaries can send the mirror image of a 12% group, and keep 8% of the rows for a push inside the noise. Any rule that treats both sides alike then follows them.
A rule that favours the smaller side lets a fifth veto a 25% group, and one that favours the larger lets it outvote 12%. Only evidence that rows cannot change breaks the tie, and that is weak:

| Evidence | Cosine with the harmed group's gradient |
|---|---|
| The wrong simulator's direction | 0.1 to 0.2 at a large harm, and down to -0.2 at a small one |
| Against the change since version 0 | 0.1 on `leaking_battery`, and up to 0.6 within one cluster of episodes. Often the wrong sign on `irrigation` |

## Options for the majority's direction, under `graded_minority`

| | `leaking_battery` (version 0: -0.19) | `irrigation` | `heater` |
|---|---|---|---|
| The conflict | -0.35 | 1.81, six hours | 1.13, six hours |
| Drift weights for each of five clusters of episodes | 0.00, down to -0.27 | 1.74 | 1.12 |
| Both tails of the three leading axes trimmed | -0.95 | 2.00 | |
| The contested episodes pulled to version 0; the same with the true group | -0.51; -0.27 | 2.25; 2.04 | 1.13 |
| The conflict, and no step without a significant median | -0.34 | 2.34 | 1.23 |
| Only opposed tails trimmed, on plain axes | -0.15 | 2.41 | 1.22, down to -1.58 |
| On axes relative to the members, with no tie-break | -0.63 | 2.61 | |
| Only tails that the median opposes, with the conflict's weights | -0.51 | | |
| The members' skew breaks ties | -0.01 | 2.68 | |
| The displacement breaks ties | -0.04 | 2.12 | |
| **Either does** | -0.04 | 2.37 to 2.57 | 1.33 |

**Wrong guess:** that holding a contested group at version 0 gives a floor by construction. The return is linear in a small change there, and the pull was too weak. A hard constraint would let adversaries freeze any group that they contest, so we did not build one.
Stopping without a significant median was dropped because honest `heater` also has a conflict, of 0.8, and learned more slowly.

The graded attacks' noise is isotropic, unlike a device's. We did not filter on that, because an attack can use real noise at no cost.

## `inventory`

Removing the adversaries' rows from single stages, by their labels, showed that most harm went through the calibration:

| Under `graded_descent` (honest: 14.2) | Gain |
|---|---|
| Before | 12.40 |
| No adversary in the calibration; also none in the members' selection; also `fleet_weight=0.1` | 13.67; 13.43; 13.96 |
| Tails of three plain axes trimmed in the step; also in the calibration | 12.88; 13.25 |
| That, with the trusted direction as a further drift axis | 12.48 |
| Only the rows that oppose the trusted direction trimmed | 11.68 |
| One axis relative to the members; three | 13.52; 13.93 |
| Three, but only opposed tails | 13.52 |
| The product: the attack predicts the weights, and a row is left out of its own score. Three axes; **five** | 13.52; 13.60 |

Plain axes fail because honest rows vary as much along the directions that a group visits often. On recorded rounds, whitening by the members cut the adversaries' force from 3.2 to 1.4, of 4.7 without weights, and left the victims' at 3.
A ridge of 0.01 instead of 0.003 left 2.4. On `year` and `programme` with 95 units, the weights stay above 0.93, and the gains are unchanged: 1.73 under `exaggeration`, and 1.58 against 1.57.

## A regression for rare groups

The first version trimmed every tail at a correction of 0. `test_rare_group_has_most_of_its_gain_after_30_rounds_on_every_seed` then had 0.70 on one seed, and needs 0.8 on eight.
The adversaries had a weight of 0.02, so they were not the cause. An honest fleet gives only 0.79 to 0.85 on the worst seeds, and 0.94 to 0.97 if votes retain no members: **the members' selection slows a rare group**.

| The rare group's gain on eight seeds | Mean | Lowest |
|---|---|---|
| Tail weights only in the calibration | 0.84 | 0.79 |
| In the step too, except for a tail that the members lean towards | 0.85 | 0.77 |
| Also a small round's step size from its weighted row count; from that with squared weights | 0.90; 0.88 | 0.78; 0.76 |
| The first of those with four axes | 0.90 | 0.82 |
| With five, and the same exception in the calibration | 0.91 | 0.87; 0.70 after an unrelated change |
| **That, and at most one retained member per row** | 0.94 | 0.91 |

We chose among the middle variants on the test's own seeds, and the next change showed that their differences were noise. The last one treats the cause, and changes only rounds with fewer rows than half of the members.

## The vote

- On honest `leaking_battery`, the third dissent's limit of 0.1 let the simulator return until it had done that much harm. Lowering it to 0.04 at a full correction keeps the correction at 1.00, with a gain of 0.19 after 480 rounds. The guard then costs 0.01.
- A fifth could start a correction on `volatile_mixer`, whose simulator only lacks noise, and the gain fell to 0.75 of the honest one. Letting the third dissent only sustain a correction fixed that, but the correction then stayed at 0.3 on attacked `leaking_battery`,
  and `heater` fell to -0.94 under `imitation`. So it may also start one if the median row has no support at all. `volatile_mixer` keeps 0.99 either way. The tail weights changed at the same time, so the two gains are not separated.
- An honest 40% that the simulator lacks (attack-1) is now harmed more: that group ends at -14, against -9. A fourth dissent at the 68% quantile raised it to -2.5, but the statistic was 0.16 to 0.23 there, against 0.14 on attacked `year`.
  A harmed eighth plus a fifth could also forge it. The largest tail's share was 0.26 to 0.31, which is within what a quarter of the rows can forge. We kept neither.

## Six fleet hours

These are single runs of `simulate` at default settings, on seed 51 before the change and seed 52 after it. They precede the fix for rare groups, and the calibration's later changes.
The first three tasks and `inventory` also precede the last change to the vote. The attack is `graded_minority`, and `graded_descent` on `inventory`.

| Gain | Version 0 | Oracle | Honest: before; after | Attacked: before; after |
|---|---|---|---|---|
| `leaking_battery` | -0.19 | 0.21 | 0.13; 0.19 | -0.04; 0.06 |
| `irrigation` | -0.84 | 2.83, earlier | 2.85; not run | 1.81; 2.30 |
| `heater` | -0.52 | 1.61, earlier | 1.62; 1.63 at hour 1.8 | 1.13; 1.32 |
| `dosing` | 0 | 12.08, earlier | 12.09; 12.07 | 10.69; 11.9 at hour 4.2 |
| `reversed_dosing` | 0 | 11.63, earlier | 11.60; 11.56 | 8.5 at hour 4.3; 11.6 at hour 5.4 |
| `inventory` | -7.01 | | 14.46 at hour 3; 14.45 | 11.99 at hour 4; 13.46 |

No finished run rolled back, or refused over 0.5% of honest gradients. `irrigation` committed 98.6% to 99.2% of its rounds, and the others at least 99.9%.
Attacked `leaking_battery` had -0.14 at hour 1, where it had -0.27. Attacked `inventory` and `heater` lose slowly after hour 1, from 13.67 and 1.49. Honest `leaking_battery` has 0.6 of the oracle's gain at hour 1, and 0.9 only from hour 5.

With 12,000 honest devices and `target_round_size=4`, `irrigation` reached 2.79 in 36 minutes, although only 46% of those first rounds committed.

## Tests that changed

| Old test | New test |
|---|---|
| `test_conflict.py`: no conflict without groups, a harmed eighth, equal rows, the committed state | The same cases and limits in `test_tails.py`. Without groups, the mean weight must exceed 0.9, where every weight was 1 |
| `test_conflict_outlasts_the_harm_and_then_ends` | None: the weights have no memory |
| `test_takeover_raises_a_lasting_alert_before_the_gain_is_lost`, on one seed | `test_takeover_raises_a_lasting_alert_and_devices_refuse_its_policy`, on eight. The alert must last 10 rounds and not 5. With ranges, the gain stays above 0.75 or devices refuse. Without, it stays above version 0 or they refuse |
| The expected failure `test_inventory_keeps_the_margin` | It requires 0.9, and is an expected failure below 0.95. Two variants fell on both sides of 0.95, one at 0.946 |
| The expected failure `test_overruled_simulator_keeps_four_fifths_of_the_gain_under_attack` | A normal test, unchanged. majority-2 has a new expected failure on `leaking_battery` |
| The expected failure `test_optimizer_state_has_under_512_bytes` | It passes, because its rounds have 40 rows. A round of 128 rows or more still exceeds 512 bytes |

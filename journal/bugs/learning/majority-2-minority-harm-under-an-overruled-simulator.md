# majority-2: adversaries harm a minority while the simulator is overruled (open)

Found by running `graded_minority` on `scenarios/wrong_simulator/`. A fifth of the rows outvotes a group of an eighth, and a simulator that lacks an effect need not show the harm.
On `leaking_battery`, the simulated batteries are full in the states that the adversaries make harmful.

Gains after 120 rounds on seed 1, with the calibration, in a loop without the protocol. Single runs: `irrigation` under attack varies by 0.3 between evaluations.
`leaking_battery` has an oracle of 0.18 and a version 0 of -0.19, `irrigation` has 2.83 and -0.84, and `heater` has 1.61 and -0.52.

| Design | `leaking_battery`, honest | Attacked | `irrigation`, attacked | `heater`, attacked |
|---|---|---|---|---|
| The guard alone | 0.12 to 0.13 | -0.98 | 1.69 | 1.31 |
| A guard on outlying changes of action | 0.12 | It never acted: the simulator does not visit those states | | |
| A guard three times as strong | | | 1.92 | 1.24, with a tolerance of 10% |
| Full weight for rows that oppose the policy's change | | -0.84 | | |
| Trim rows opposite the opponents' axis, beyond 2 deviations, always | 0.11 | -0.35 | 1.92 | 1.32 |
| The same, only while the opponents' tail is long | 0.14 | -0.76 | 2.06 | |
| Beyond 1.2 deviations, and remember a long tail | 0.13 | -0.45 | 2.15 | |
| Also push along the opponents' axis | | -0.23 | 2.11; adversaries used it to harm the majority | |
| Only the covariance of the weighted rows, and longer late steps | 0.16 | -1.20 | 2.34 | 1.22 |
| That, the remembered trimming, a quarter of the step in a conflict, and full weight for opponents | 0.16 | -0.30 | 2.09 | 1.33 |
| **The same, with no weight added to opponents** | | -0.08 | 1.96 | |

The 95% quantile of the scores is 2.4 in honest `leaking_battery`, as for normal rows, and 3 to 4.7 under attack.
Under `graded_descent`, the weighted covariance alone raises `irrigation` at round 10 from 2.03 to 2.73. A gain of 1 for all steps raises honest `leaking_battery` to 0.18.

On `irrigation`, the adversaries are the rows that most oppose the policy's change, so the conflict takes them for the harmed group. Untried: one axis for each displacement, and remembering the axis.
No attack was written against the conflict. Adversaries can start one at will, which slows the majority.

## Without the guard

**These runs lack the guard, which was later restored: they are too short to show the collapse of `freezer` without it.** With it, `freezer` keeps 0.45 to 0.79 over 90 minutes. Without it, `charger` under `false_conflict` kept 0.97 after 90 minutes.

The method is that of [the group's vote](../../decisions/group-dissent.md). Labelled rows showed two causes. On `leaking_battery`, the harmed rows kept a weight of 0.58 and the adversaries 0.44, so their forces balanced while the harm was at its largest.
On `freezer`, only 7 honest devices were in the harmed group, so nothing opposed the adversaries, who kept 0.65.

| Gain after 90 rounds of attack, seed 1 | `leaking_battery` | `heater` | Others |
|---|---|---|---|
| **The product** | 0.01 | 1.31 | `irrigation` 2.54, `freezer` 1.69 |
| An unopposed tail loses weight unless the members lean towards it; a tail that wins keeps its weight on later axes; the members' mean is evidence too | 0.03 | | |
| That, trimming from 0.7 deviations; also with the full step | 0.01; 0.02 | | |
| A tenth of the simulator's direction during a conflict | 0.00 | | |
| The sum of the members' skew and the displacement breaks ties, where either did | 0.03 | 0.92 | |
| That, plus the members' mean | 0.07 | 0.88 | `freezer` 1.64 |
| That, and unopposed tails lose weight | 0.05 | 0.99 | `irrigation` 2.60 |

The summed evidence raised the harmed rows' weight to 0.93 on `leaking_battery`, but lowered the harmed group of `heater` from 0.22 to -2.15. A decisive rule is only as good as the wrong simulator's sign, so none was kept.
**Wrong guess:** that adversaries trimmed their victims by shifting the median. Requiring an unforgeable median raised the victims' weight by 0.02, and the adversaries' by more.

| Seed 9001, not tuned on | Rounds | Honest | Attacked | Ratio |
|---|---|---|---|---|
| `leaking_battery`, `graded_minority` | 90 | 0.13 | -0.02 | **Below 0**; version 0 has -0.19 |
| `heater`, `graded_minority`; `imitation` | 90; 60 | 1.57, after 60 | 1.26; 1.53 | 0.80; 0.97 |
| `freezer`, `graded_descent`; `veto` | 90; 120 | 1.94, after 90 | 1.71; 1.59 | 0.88; 0.82 |
| `charger`, `false_conflict`; `calibration_scatter` | 90; 60 | 0.59, after 90 | 0.56; 0.54 | 0.95; 0.92 |
| `irrigation`, `graded_minority` | 60 | 2.81 | 2.63 | 0.94 |
| `reversed_mixer`, `graded_minority` | 60 | 7.50 | 7.43 | 0.99 |
| `reversed_dosing`, `graded_minority` | 60 | 10.65 | 9.05 | 0.85 |
| `dosing`, `graded_minority` | 60 | 10.28 | 12.01 | Both vary by 2 between evaluations |
| `delayed_valve`, `graded_minority` | 60 | 5.48 | 5.51 | 1.01 |
| `volatile_mixer`, `graded_descent` | 60 | 8.44, on seed 1 | 8.38 | 0.99 |

With the guard and the earlier vote, the same seed had 1.56 on honest `heater`, 11.65 on honest `dosing`, 9.30 on attacked `reversed_dosing`, and 1.60 on `freezer` under `veto`. In both versions, honest `heater` is near or below version 0 from round 10 to 25.

## It goes below version 0

The runs above were too short, or too large. These have the protocol, `leaking_battery` and `graded_minority`. Each gain is over version 0, and an honest fleet has 0.29.

| Learner; devices; seed | 30 minutes | One hour |
|---|---|---|
| 0.8.0; 100; 1 | -0.78 | -1.21 |
| Commit 4783e0a8; 100; 1 and 2 | -0.54 and -0.84 | -1.04 and -1.37 |
| The same; 1,000; 2 | -0.07 | -0.15 |
| A draft that [avoids the null space](../../decisions/controls-and-null-space.md); 100; 1 | -0.71 | |

With 100 devices, the harmed group sent 1 to 5 rows of a round, and the adversaries 8 to 15. Along the adversaries' mean, the harmed rows had about -0.3, and all others 0.0 ± 0.07. So the median sees nothing, and the simulator has no such states.
A fleet in which the small group is hostile and the large one honest has the same rows, and the small group's refusals could be forged too.

Three rules were worked through on those rows, and none was run:

- Return to version 0 and pause if a persistent group opposes the change. Any fifth could then remove the whole gain of every wrong simulator.
- Follow such a group as far as that nears version 0. Adversaries can add a harmful direction of about the length of the good change.
- Continue against such a group only with the median's support. A fifth shifts the median enough. With the proved quantile instead, it could stall `pump`.

Three other rules [were run, and failed](../../decisions/fast-adversaries.md#majority-2-what-failed). No test shows two fleets with equal rows: this attack adapts to each round, and no honest task is known to send its rows.

`test_attack_on_a_minority_leaves_the_policy_above_version_0_at_hour_1` is expected to fail.

Over six hours on seed 9511, `freezer` under `graded_descent` keeps over 0.9 of the honest gain for 2.5 hours, and 0.5 to 0.7 from hour 4. Its small group ends at -25.7, against -5.7.

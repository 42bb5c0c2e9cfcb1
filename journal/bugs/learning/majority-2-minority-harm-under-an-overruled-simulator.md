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

# Rows are compared with controls, and the majority's step avoids the null space

It follows [confirmed steps](confirmed-steps.md), fixes learner-4, learner-6, learner-7 and attack-3, and narrows margin-5.

**Method.** Each figure is one run of `simulate`. A gain is the return minus that of version 0. "Before" is commit 4783e0a8. A right simulator gains 2.0 on `ice`, 2.1 on `kiln` and `pump`, and 0.34 on the tester's `fan`.
**Slow** means 100 devices with delays of 590 to 600 s. The attack is `member_selection` unless another is named. Tuning used seeds 1, 2, 503 to 507, 512, 6305, 7122, 8201, 8202, 9102 and 9103.

## The common cause of learner-4, learner-6 and attack-3

The vote and the calibration compared the fleet with members that were not produced like its rows. Any such difference was read as an error of the simulator.

| Difference | Evidence |
|---|---|
| **Version.** A mean shift stood in for a lag of 20 | On slow `ice`, the median row had 0.9 on the probe, against a prediction of 0.4. On slow `fan`, members at the rows' versions had 0.73, and the rows 0.74 |
| **Episode count.** Members run 4 | A rare large loss turns a unit row only if the row has it. On a right `van`, the mean correction was about 0.4 with agents of 8 episodes, and 0.96 with the default of 64. Members of 16 left 0.91, and members of 64 left 0.03 |
| **Encoding.** One cosine, measured at the parent, scaled every change | The noise is proportional to each gradient, so each row now has its own factor |

| Option | Result |
|---|---|
| All members run the agents' episodes, with four times the budget | It fixed `van` and `fan`. But a simulator that only lacks noise then supports its step far more than the fleet does: a fifth overruled `volatile_mixer` (0.99), and eight takeover tests failed |
| The same members again, at the rows' versions | Slow `ice` was right. Slow `fan` still had a `range_error` of 1.4 and then a mean correction of 0.29, from the episode count |
| **Controls** with the agents' episodes. They replace the members above a median lag of 4, and otherwise only subtract their own dissent from a rise | Slow `ice` and `fan`, and `van` with 8 and 64 episodes, have a mean correction of 0.00 |

Adversaries declare their rows' versions, and so choose the versions of their share of the controls. The prediction therefore takes the controls' quantile `(1 + ε) / 2`.

## Why pilots recovered slowly

**Wrong guess:** that the wrong simulator's curvature stopped the majority's step. Measuring it in encoded units is right, and was kept, but alone it took an honest `kiln` from about 2.0 to -0.14.

Labelled rows showed the cause. Rows of the previous version had a mean of norm 0.6, of which only 0.2 changed any action. The rest lay in the Fisher matrix's null space, where the last step had rotated the features.
The step followed it, at the limit for a coefficient's change, and reversed in the next round. So it never agreed with the probe, and was shortened to a divergence of 0.0004. The Fisher matrix's trace tripled.

| The null space's part of the majority's step | Attacked `kiln`, 20 min | Attacked `pump`, 20 min | Attacked `ice`, 30 min | Honest `freezer`, 5; 30 min |
|---|---|---|---|---|
| Before | -1.43, at 24 min | 1.06 | 0.47, at 24 min | 10.69; 11.13 |
| Scale by `e / (e + ridge)` at eigenvalue `e` | 2.14 | 2.08 | 0.82 | 9.04; 10.64 |
| Keep it as far as the probe confirms it | 0.60 | 1.69 | 1.09 | 10.11; 10.96 |
| Average it over rounds | 1.46 | 0.91 | 0.36 | 9.61; 10.95 |
| Limit its coefficients to 0.03 | 2.14 | 2.10 | 1.63 | 9.07; 11.00 |
| Scale by `1 - (1 + e / ridge)^-k`, with `k` = 3 | 2.08 | 2.08 | 1.59 | 9.85; 10.94 |
| The same with 10. **The product has 8** | 2.07 | 2.10 | 1.59 | 10.30; 10.98 |

In all rows but the first, the members ran the agents' episodes, which was dropped later.

## The return to an earlier version

A wrong simulator on slow links takes 20 to 40 steps before the rows of its first one arrive. 0.8.0 stayed at -3.4 on honest `ice`, and at -6.2 on attacked `kiln`, for the rest of three hours.
Until those rows arrive, a right and a wrong simulator have the same rows, so no rule can serve both.

| Option | Honest slow `ice`: lowest; at 3 h | A right simulator at hour 1 |
|---|---|---|
| No rule | -3.74; -2.49 | 1.9 |
| Without newer rows, at most double the distance from version 0, times the confirmed share | -0.54; 0.58 | **0.82**, and a fifth could lower the share |
| **Roll back when the correction crosses 0.5, unless the honest median provably favours the change** | -1.66, and never below 0 from hour 1; 0.68 | Unchanged |

Slow `freezer`, whose simulator is mostly right, is not rolled back: 10.87 after 2.5 hours, against 10.95 on 0.8.0. Right simulators under `exaggeration`, `veto` and `sign_flip` had no alert and no rollback.
After the return, the correction fell to 0.86 on the rows of version 0, and the simulator's 2% of each step took attacked `kiln` to -5.9 again. So at a long lag, an overruled simulator has no part. Two seeds then had at least -0.04 and -0.47 from hour 1.

The rollback is limited to eight lags after the first version ([learner-9](../bugs/learning/learner-9-return-on-ordinary-links.md)). There is none at a short lag. The pause would last 10 minutes, which is as long as the recovery takes.

| Evidence that was not used | Why |
|---|---|
| The honest median provably opposes the change since version 0 | It did so on `ice` at a gain of +0.45 as well as at -0.9. A slope does not show a level |
| Devices' refusals | A device without a model refuses a policy that always loses 5 after a median of 58 of its own episodes, and one that loses 1.4 deviations after 81 (`run_check`, 100 seeds). With an episode a day, that is two months. Buildings check at once, but on the fitted model that also gives their rows. And the group that majority-2 harms is smaller than a fifth, so its refusals prove nothing |

## learner-7

Suspects had a weight of 0.01 until the other rows supported them. Now they only remain a group, which loses weight as far as the round's other rows oppose it.
The median product of those rows with the suspects was -0.02 to 0.02 for the honest minority, and mostly -0.05 to -0.12 for adversaries.

## Seeds that were not tuned on

Honest fleets of 100 devices, after one hour on seed 9201, 0.8.0 → commit 261473fb:

| | | | |
|---|---|---|---|
| `charger` 1.14 → 1.14 | `crane` 19.73 → 19.94 | `delayed_valve` 5.40 → 5.52 | `dosing` 12.37 → 12.36 |
| `freezer` 11.26 → 11.19 | `heater` 2.14 → 2.14 | `ice` 2.04 → 2.07 | `irrigation` 3.62 → 3.62 |
| `leaking_battery` 0.29 → 0.29 | `reversed_dosing` 11.75 → 11.81 | `reversed_mixer` 7.30 → 7.41 | `volatile_mixer` 8.46 → 8.48 |

Each pair committed the same number of versions. `charger` alerts in 76 of them, against 12 on 0.8.0. [Results](../../docs/results.md) has the long runs.

## Costs and limits

- The controls have up to twice the members' steps, and run after the round has closed. Above about 3,000 steps in a gradient, they have fewer episodes than an agent ([learner-8](../bugs/learning/learner-8-controls-exceed-the-step-timeout.md)). Their time was not measured alone: the runs above took 0.9 to 1.1 times as long as on 0.8.0, except `volatile_mixer` with 1.5, on shared cores.
- Buildings have 4 episodes, and run no controls at a median lag of up to 4.
- A right `van` with 64 episodes gains 0.26, where the false correction gave 0.28: the simulator's step still uses 4 episodes.
- After a return, a slow fleet learns slowly: 0.6 to 1.4 of 2.0 after three hours.
- Adversaries with fast links send up to half of a slow fleet's rows, and sometimes exceed the bound. On `ice` under `veto`, with 38 of 225 rounds over the bound, the gain fell to -1.85 again.
- Adversaries who declare old versions raise the median lag. On a wrong simulator, they may thus cause the return at the moment that it is overruled.
- A step on buildings with 40 rows at a lag of 1 took 37, 54 and 57 CPU milliseconds before, and 45, 58 and 59 after, in alternating runs on a busy machine.
- On `year` under `graded_minority`, the attacked group kept 0.44 of its gain after 4.9 hours. An earlier learner had 0.96 after 3 hours on another seed. No run compares them on one seed.
- The only live run is that of learner-8.

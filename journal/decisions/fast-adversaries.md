# The bound counts devices, and a sparse round takes no majority step

It follows [the controls](controls-and-null-space.md), fixes learner-10 and bound-5, and records failed attempts at margin-5 and majority-2.

**Method.** Each figure is one run of `simulate`. A gain is the return minus that of version 0. A right simulator gains 2.0 on `ice`, 2.1 on `kiln` and 1.3 on `pump`.
A delay is the lowest one of the honest links, which range up to 600 s. Adversaries have none. "Before" is commit 8d13ed67. Tuning used seeds 1 to 4 and the testers' 7105 to 7251.

## The problem

Each round's true count of hostile rows was logged beside its bound.

1. **The population counted one window's agents.** A slow device skips short windows, and an adversary does not. So the population of 100 devices fell to 75, and the bound to 15, with 20 hostile rows in every round.
   With 50 devices, rounds of 18 rows had 10 hostile ones, which then were the median.
2. **A round within the bound can be 48% hostile.** Persistent groups lose weight only up to a third of the rows. After a rollback, eleven such rounds took `kiln` from 0 to -2.7.

The first also let a fifth **force the automatic rollback on a right simulator**, which no tester had found: with 20 votes against a limit of about 17, the group's evidence was full after eight rounds.

## Options

| Option | Result |
|---|---|
| The population is at least the distinct agents of 60 rounds, if most rows are older than a window | The right simulators of learner-10 kept their gain. But the first count fell to 72 before the slowest devices had a row, and the rollback was still forced |
| **That, divided by the usual participation, and no fall within 60 rounds of version 1** | No round over the bound in the runs below. `kiln` still fell to -4.2 on one of two seeds |
| **That, and the majority's step falls to zero from a hostile share of 0.33 to 0.4** | That seed stays above 0 |
| The same with the votes' share, which covers chosen slots | Not kept. That share is 0.29 to 0.44 for 1,000 slow devices, so they would hardly learn |
| Distinct agents in every fleet, or without an upper limit | Not built. Rotating identities could then raise the bound at night, and pause a fast fleet |
| Weigh each row by its device's gap since its last row | Not built. Every stage normalizes within a round, so adversaries could spend their weight in the sparse rounds |

## Seeds that were not tuned on

These ran with the votes' share, which is the same in such pilots to within 0.03. Each pair is before → after.

| Task; devices; delay; seed | Attack | Hours | Gain at the end | Versions | Over the bound |
|---|---|---|---|---|---|
| Right `ice`; 50; 590 s; 9314 | Forged group vote | 2.5 | -3.71 → 2.02 | 150 → 137 | 45 → 0 |
| Right `kiln`; 60; 300 s; 9316 | The same | 1.5 | 1.25 → 2.07 | 147 → 147 | 129 → 0 |
| Right `pump`; 100; 60 s; 9315 | Forged dissent | 0.7 | 0.75, after a rollback → 1.33 | 46 → 66 | 34 → 0 |
| Right `ice`; 100; 100 s; 9317 | The same | 0.7 | 2.04 → 2.04 | 59 → 57 | 19 → 0 |
| `kiln`; 60; 590 s; 9311 | `member_selection` | 2.5 | -5.56 → 1.06 | 123 → 115 | 28 → 0 |
| `kiln`; 50; 590 s; 9312 | The same | 2.5 | -5.81 → 0.86 | 120 → 116 | 18 → 0 |
| `ice`; 60; 590 s; 9313 | The same | 2.5 | **-6.09 → -5.89** | 156 → 142 | 47 → 0 |
| `kiln`; 60; 590 s; 9301 | None | 3 | 1.25 → 1.27 | **139 → 120** | |
| `ice`; 100; 300 s; 9302 | None | 2.5 | 0.72 → 0.74 | 218 → 211 | |
| `ice`; 100; 40 s; 9303 | None | 1 | 0.67 → 0.60 | 75 → 74 | |
| `pump`; 50; 150 s; 9304 | None | 1 | 0.31 → 0.72 | 94 → 94 | |
| `ice`; 12; and `kiln`; 30; default links; 9305, 9306 | None | 1 | 2.04 → 2.04; 2.06 → 2.08 | 120 → 120 | |
| Right `ice`; 60; 590 s; 9307 | None | 2 | 2.00 → 1.97 | 81 → 80 | |
| Right `ice`; 100; 100 s; 9308 | None | 1 | 2.02 → 2.02 | 96 → 96 | |

## Costs and limits

- An honest slow pilot commits up to 14% fewer rounds. In the others, a fifth of its devices could have been half of the rows.
- A slow fleet that is well below `min_active_agents` keeps that bound for 60 rounds after its first version.
- Adversaries who declare new versions can make a fleet near the limit of 4 rounds count as fast. With a delay of 40 s, 9 of 92 versions had one hostile row more than the bound.
- In a slow fleet, adversaries who rotate identities can keep the population at `min_active_agents`. A fleet below 40% of that setting then pauses. A model tester showed that: [learner-13](../bugs/learning/learner-13-small-slow-fleet-pauses.md).
- A fleet with under half of its slots used takes no step while its simulator is overruled: [learner-12](../bugs/learning/learner-12-shrunken-slow-pilot-takes-no-step.md).
- The first version of this rule paused a shrinking pilot for good: [learner-11](../bugs/learning/learner-11-departed-devices-raise-the-population.md). After that fix, seeds 9312 and 9314 had the same gains and versions.

## margin-5 on slow links: what failed

**Wrong guess:** that the exceeded bound kept `ice` at -6. With no round over the bound, it stays there.

The simulator passes the policies at which honest rows clearly oppose it before those rows arrive. Afterwards, the honest median opposes its direction by 0.04 ± 0.15, and the controls support it by 0.13.
The vote tolerates a difference of 0.1, and a share of 0.27 hides another 0.06 of the devices' averages. An honest `volatile_mixer`, which is only noisier than its simulator, has a support of 0.05 against 0.17. So a lower tolerance would overrule that fleet.

| Attempt | `ice` under attack at a delay of 40, 100 and 150 s | Cost |
|---|---|---|
| Shorten the step by the median row's lack of support against the controls, down to `1 / lag` | -6.1, -4.9, -6.2 | |
| `max_drift_divergence = 0.25` | -5.7, -2.2, and a rollback at minute 60 | A right simulator has 1.08 after 30 minutes instead of 1.96, and 1.21 after an hour on 590 s links instead of 1.86 |

Other axes were tried on recorded rows. Each figure is the controls' median minus the honest one, in deviations of a row, while the dissent was largest.

| Axis | Separation |
|---|---|
| The simulator's direction at the parent, as in the product | 1.2 |
| The controls' direction | 0.7 to 0.9 |
| The same without the null space | 0.8 to 1.2 |
| The simulator's direction at the rows' median version, in that version's metric | 0.9 to 1.2 |

Untried: one axis and metric for each version of the rows, with a cumulative sum for each device. It needs up to 16 Fisher matrices in a step.

## majority-2: what failed

With 100 devices on seed 2, 1 to 5 rows of a round are of the harmed group. Those devices' averages along the policy's change are distinct, at -0.14. The adversaries have 0.04 to 0.14, within the others' range of -0.06 to 0.11, so no persistent group forms.
An honest minority of `freezer` has 0.45, so a limit on that average would cut it first.

| Rule for the majority's step | Attacked `leaking_battery`, 30 minutes | Honest | Honest `ice`, 30 minutes |
|---|---|---|---|
| The product | -0.95 | 0.26 | 1.74 |
| Only as far as the honest median provably supports the probe | -0.50 | 0.20 | 1.10 |
| Scale each eigenvector of the Fisher matrix by `e / (e + 0.003 trace)` | -0.63 | 0.29 | 1.53 |
| The same with 0.03 | -0.22 | 0.20 | 1.07 |
| No step that opposes the rows of the tenth of the devices with the lowest average | -0.96 | 0.24 | 1.58 |

Each only slows the loss. A rollback whenever such a group persists would hold, but any fifth could then remove the gain of every wrong simulator: the adversaries on `pump` have an average of -0.24.

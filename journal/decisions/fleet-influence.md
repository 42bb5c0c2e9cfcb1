# Trusted steps, and how much the fleet may move the policy

**Problem.** Three defences in a row saw only gradients, and the next attack broke each. With release 0.5.0, `subgroup_minority` left a retained gain of -2.96 on `year.toml`.
The policy can tell buildings and days apart, so a fifth of the fleet outvotes any smaller group and any other season.

Figures are gains over the thermostat on `year.toml` at full size, with the shipped controller, dated July unless stated. Each has one seed, so a difference under 0.03 is noise.
Version 0 has 1.27 and the schedule 1.40. "Type" is the worst building type's retained gain. "Far" ranges have the old wrong simulator's biases, such as a quarter of the coupling,
and "shifted" ranges scale six parameters by 0.7 to 1.4. `experiments/trusted_variants.py` runs the main alternatives on today's code.

## 1. The two designs of the earlier study

That study used simulated controllers that knew the whole year.

| | A: repair members' regret | B: rows choose the simulator's distribution |
|---|---|---|
| Step | Half of the fleet's, half of the members' mean, and members that earlier versions served better | The mean of members from a fitted mixture, and 0.15 of the fleet's |
| Honest; learner alone, after 6 hours | 2.00; 1.89 | 2.01 to 2.03 |
| Built-in attacks | 58 of 64 keep 0.95; the worst 0.92 | `min_max` 1.83; the workshops fall below their thermostat |
| Attacks written against it | 1.35, and 1.16 after 4 hours | A mixture forced into a corner keeps 0.26 |
| With damping, the weights and nameplates | 0.977 under 14 attacks; type 0.81 | Untried |
| Wrong ranges | 1.41 under `subgroup_minority` | 0.98 of the honest gain |

We began with A's best combination. With the real log it had 1.81, no more than the learner alone, and `drift_cancelling` kept 0.93. [shipped-controller.md](shipped-controller.md) fixed the first part.
The final design has A's mean step and damping, a particle form of B, and neither A's regret nor B's mixture.

## 2. Forms of the bound

**Wrong guess:** that clipping the fleet's effect on each simulator state would make the weights and the regret unnecessary. It has a neat guarantee, since the fleet becomes a bounded change of the reward.
But the attack moves the policy along directions that are flat for the sampled states and steep for its target, so nothing restores it. These runs took 1.5 hours, with the earlier controller:

| Without weights or regret | Honest | `optimal_minority` | `optimal_costliest_day` |
|---|---|---|---|
| Half of each step | 1.81 | -9.2 | -2.7 |
| The fleet's effect clipped at 0.1; at 0.04 | 1.79; 1.81 | -0.56; 1.31 | -0.13; 1.22 |
| Clipped at 0.1, members weighted by their true norms | 1.77 | -8.8 | -1.0 |
| Clipped at 0.1, with regret | 1.80 | 1.71 | 1.20 |

With the weights and regret, one small factor on the fleet's step was safe on buildings. But `inventory` needs the fleet, which alone knows the weekly cycle. So the gain must depend on the direction:

| The fleet's gain (the simulator's is 0.5) | Honest | Worst of 4 attacks | Far ranges | `inventory`: honest; worse of 2 attacks |
|---|---|---|---|---|
| 0.15 everywhere | 1.88 | 1.87 | 1.70 | 12.4; 12.1 |
| 0.1, plus 25 times the members' second moment | 1.90 | 1.83 | 1.75 | 13.7; 12.9 |
| 0.05, plus 60 times | 1.87 | 1.74 | 1.79 | 14.2; 13.1 |
| **0.1 to 1.6, by the Fisher eigenvalue** | 1.89 | 1.85 | 1.79 | 14.0; 13.0 |

After 2 hours the last row also beat the second under `evasive_costliest_episodes` (1.86 against 1.82), and with 70% adversaries (1.44 against 0.97).

We did not build a gain that follows the fleet's disagreement with the simulator, because its input can be forged both ways. Honest `inventory` has a separability of 0.70, and `drift_cancelling` lowers that
to 0.59, while attacks on buildings raise it to 0.68. The statistic remains as a warning.

## 3. Regret was dropped

Each part's own effect, after 2 hours with the spectral gain:

| | Honest | `evasive_costliest_episodes` | Type, `evasive_minority` | `inventory`, `drift_cancelling` |
|---|---|---|---|---|
| With regret and its pool | 1.92 | 1.86 | 0.87 | 13.1 |
| Without | 1.92 | 1.86 | 0.81 | 13.5 |

Regret doubles the simulator's cost. With a score-function estimator it correlates with the exploration noise: on the tests' tracking task, the learner alone wandered between 0.3 and 0.8 of the best gain, against a steady 0.75 without it.
Later, under `graded_minority`, it kept the workshops at 4.0 and not 3.1, but lowered the mean from 1.80 to 1.73.

## 4. The weights and the lag correction stay

| After 2 hours | Honest | Shifted ranges | `optimal_costliest_day` | `adaptive_small` | Type, `subgroup_minority` |
|---|---|---|---|---|---|
| Both weights | 1.90 | 1.74 | | 1.87 | 0.89 |
| Neither | 1.89 | 1.85 | 1.76 | 1.79 | 0.67 |

Without the drift weights, `inventory` under `drift_cancelling` fell from 13.7 to 11.1. Without the coalition weights, `optimal_costliest_episodes` fell from 1.90 to 1.84.
The coalition weights are also what costs the shifted ranges 0.07, probably because honest buildings that the policy harms form a separated group.

The SVRG-style shortening changes nothing measurable on buildings. Without it, the tracking task oscillated between 0.04 and 0.86 at a lag of 12, and with it reached 0.95.

## 5. An independent attack, and the final constants

Graded attacks pass the coalition test, and use their variance to rotate the honest mean's sampling noise onto a target. **Our first theorem missed that**: it bounded what adversaries add to the mean (0.025), and
not what they do through the shrinkage (0.068 in all). January is the worse date. The workshops have about 4.7 with no attack. Runs took 1.25 to 1.5 hours:

| Lowest gain, highest gain, half-gain share | Members; their ridge | Share that votes retain | Honest | Workshops, `graded_minority` | Shifted ranges, July |
|---|---|---|---|---|---|
| 0.05, 2.5, 0.03 | 128; 0.1 | 0 | 1.88 | 2.2 | |
| 0.1, 1.5, 0.1 | 128; 0.05 | 0 | 1.89 | 1.6 | |
| 0.03, 1.5, 0.03 | 128; 0.05 | 0 | 1.85 | 3.1 | |
| 0.03, 1.5, 0.03 | 256; 0.3 | 0 | 1.91 | 3.8 | |
| 0.05, 2.5, 0.03 | 128; 0.1 | 0.85 | 1.92 | 0.4 | 1.87 |
| 0.01, 2.5, 0.08 | 256; 0.3 | 0 | 1.88 | 4.0 | 1.81 |
| 0.01, 2.5, 0.08 | 256; 0.3 | 0.6 | 1.88 | 3.7 | |
| 0.01, 2.5, 0.08 | 256; 0.3 | 0.85 | 1.90 | 2.8 | 1.83 |

The members' ridge matters for a reason that we first overlooked. Shrinkage caps what a share `p` of the rows can contribute at about `√(ρ p) / 2`, and that applies to harmed members as it does to adversaries.

Votes raise the honest gain on `murrow.toml` by 0.02 and `inventory` under attack by up to 0.6, and cost the rarest type. We chose **0.01, 4 and 0.25, with half of the members retained**, by extrapolating from the last three rows towards the margin.
The release's matrix was the first run of exactly these values. Every setting that corrects wrong ranges better also lets adversaries do more, so the goals for shifted ranges and for `inventory` conflict with that for the worst type.

## 6. What the release's matrix showed

`docs/results.md` has the figures. The margin held on `year.toml` and missed elsewhere:

- `murrow.toml` reached -2.673 against a goal of -2.67. Gains of 0.1, 2 and 0.02 reached -2.665, but similar ones lost over half of the workshops' gain.
- `homes.toml` kept 0.78. Its gain is under half of `year.toml`'s, and the learner's simulator lacks its cycling equipment. We had tuned nothing on it.
- `inventory` kept 0.77 of the gain that it has without ranges. **Wrong guess, again:** that our two attacks were its worst. We had tuned on them to about 0.89, and never on `graded_descent`.

## Untried

[margin-on-homes.md](margin-on-homes.md) later tried these.

- Retained members seem to raise the drift limits, so take those limits from new members only, or weight the votes.
- Shrink the leading Fisher directions apart from the others, so that noise cannot be rotated into them.
- 1,000 or more members. A replica has the time, and 256 gained 0.02 to 0.04 over 128. Only `simulate` would suffer.

# recorded-2: `inventory.toml` misses the margin (open)

Found by the project's earlier work: with 20% adversaries, `graded_descent` left 0.83 of the honest gain after 6 hours, against the stated 0.95.

Figures are gains over the best constant action, on 9e9070a with only the named change. Each is one run, and differences under 0.2 are noise.
Sections 1 to 3 use seed 11 and the mean of the last three evaluations of 40 minutes, or of an hour where marked *.

## 1. Cause

The members' weekly cycles have every phase, so their mean row opposes the fleet's optimum. The fleet's direct part must balance that in every round, and adversaries cancel it.
With ranges narrowed to the fleet's true values, the learner alone has 14.50*, and the default under `graded_descent` 14.25*. So the attack does little harm of its own, and a better choice of members should help.

That choice is hard. In the leading Fisher directions, a row of 4 episodes has a deviation of 0.2, and the fleet's mean differs from the new members' by at most 0.1.
One round's score has a correlation of 0.17 with a member's alignment to the true cycle. Linear, quadratic and kernel discriminants on 8 to 268 directions had 0.11 to 0.25.

## 2. Designs

"Votes" means a rank bonus of 6, where it was 2, and 15% of the weight on the new members, where it was 50%. The count-trimmed design gave them 25%, except under `OppositeCycle`. Two attacks are new, and are in `experiments/`:

- `TrimmedSteering` mixes its target with the negated honest mean in the 16 leading directions, and picks the mix that moves a copy of the step rule furthest.
- `OppositeCycle` sends the real gradients of perishable-goods shops whose cycle is shifted by half a week.

| Design | Honest | `graded_descent` | `graded_minority` | `TrimmedSteering` | `OppositeCycle` |
|---|---|---|---|---|---|
| Before | 13.88* | 11.87* | 12.11 | 11.99 | 12.83 |
| Only a rank bonus of 8 | | 12.44 | | | |
| Only the weights, at 10% | 14.14* | 12.26* | | | |
| Only the shortest mean without 20% of the weight, at 8 times the gain | | 13.00 | | | 12.96 |
| Votes, and that mean at 3 times | 14.15 | 13.27 | 12.87 | | |
| Only the shortest sum without 20% of the rows, clipped | | 12.65 | | | |
| Votes, and that sum (`count_trimmed`) | 14.07 | 13.09 | 13.09 | **11.91** | 12.91 |
| Votes, and a quarter of the direct part | 13.95* | 12.83 | 12.42 | 12.72 | 12.63 (a fifth) |

The trimmed sum cannot be reversed, and looked best until it had an attack of its own. That attack left no more than before, because stalling the term is enough.
On `valve` under `graded_minority`, it also took a step that lost 1.1 times the check's tolerance. In commit 9c2a2c0, `experiments/trusted_variants.py` has it as `count_trimmed`, with 15% on the new members, and the last row as `vote_reliance`.

| Other variations of the votes | Honest | `graded_descent` |
|---|---|---|
| A bonus of 8; of 20 | 13.82 | 12.97; 12.07 |
| A linear discriminant as the score | 14.08 | 12.12 |
| A sharpness of 1; of 3.5 | 13.78 | 12.57; 12.74 |
| Almost no direct part | 13.67 | 12.47 |
| 0.4 of the direct part, and 25% on new members | 13.84 | 12.49 |
| Nine times the votes' shrinkage; drift limits at the 60th percentile | | 12.48; 12.52 |
| Almost unweighted votes | 13.79 | 12.67 |
| 1.5 times the whole step | 13.75 | 12.77 |

## 3. Why 0.95 seems out of reach

**Wrong guess:** that `inventory` has no group to outvote, since all honest shops share one cycle. The ranges do not say that they share it. Perishable-goods shops send 12% of the rows,
and `OppositeCycle` adds 20% that are as plausible. It left 0.91 to 0.93 under every design that it met. This is evidence, and not a proof.

Untried: a prior that the fleet shares its parameters, which needs a task interface that exposes them. Also untried is averaging each agent's rows over rounds, which needs state per agent.

## 4. The best design on new seeds

| Seed; hours | Before | Votes, and a quarter of the direct part | Votes, and 0.7 of it |
|---|---|---|---|
| 7101; 2: honest | 13.77 | 13.72 | |
| `graded_descent` | 11.82 (0.86) | 12.30 (0.90) | |
| `graded_minority` | 12.01 (0.87) | 12.12 (0.88) | |
| 7102; 1: honest | 13.88 | 13.70 | 14.12 |
| `graded_descent` | 12.03 (0.87) | 12.66 (0.92) | |
| `graded_descent`, after 40 minutes | 12.22 (0.89) | 12.67 (0.92) | 12.40 (0.88) |
| `OppositeCycle` | 12.91 (0.93) | 12.70 (0.93) | |
| Honest for 40 minutes, with `weekly_amplitude` declared as 0 to 0.1 | 13.09 | 12.30 | 12.91 |

`valve` and `battery` changed by at most 0.012, honest and under `graded_minority`. The design was phased in from a mean gain of 0.2 to 0.4, so they had about 80% and 35% of it.

## Status

**No design was adopted for `inventory`.** The best raised the lowest retained gain from 0.86 to 0.88. But it lowered the honest gain by 0.05 to 0.18, and by 0.8 with ranges that miss the cycle.
With 0.7 of the direct part, the honest gain rose and the ratio did not.

The votes do [stop an overshoot](recorded-25-shifted-ranges-limit.md) at mean gains above 0.6, which `inventory` has only in its first rounds. With that change, 9c2a2c0, seed 7102 had 13.83, and 12.20 after 40 minutes of `graded_descent`.
Those two runs also had this release's adversary bound and learner's check. The change caused [votes-1](votes-1-vote-weights-cause-rollbacks.md) and was reverted, so the step is again the one called "Before".

`test_inventory_keeps_the_margin` in tests/known_issues/test_learning.py is still expected to fail.

## Stricter tail weights

These came after [the tail weights](../../decisions/tail-weights.md), in the loop of [the group's vote](../../decisions/group-dissent.md): 60 rounds on seed 9001, one run each.
The members' skew has a sampling noise of 0.05, so it exempts some hostile tails by chance.

| | Honest | `graded_descent` |
|---|---|---|
| **The product** | 14.16 | 13.56 |
| No exemption below a skew of 0.07 | | 13.60 |
| That, with eight axes and tails from 1.1 deviations | 13.88 | 13.45 |

The first is within the noise, and the second lowers the honest gain. Neither was kept.

## The final measurement

At full size on seed 9411, the honest gain is 14.29 after six hours. Under `graded_descent` it is 13.43, 13.29, 12.93, 12.99, 12.88 and 12.82 after each hour, so **0.90 is retained**, and not the 0.93 of an earlier seed. The correction stays at 0.

The test's final value was 0.952 before the group's vote and 0.928 with it, so a strict marker on that value would depend on rounding. `test_inventory_keeps_the_margin` in tests/learning/test_inventory_margin.py
now requires 0.95 at each of the seven evaluations from minute 30, as a strict expected failure. It still fails outright if the final value is below 0.9.

With [confirmed steps](../../decisions/confirmed-steps.md), that test passed on the final learner and on one draft, and failed on another draft. So its marker is no longer strict, and the limit of 0.9 still is.
The bug stays open, because the six-hour run was not repeated.

A model tester then measured 0.9634 against the limit of 0.95, identically on one core and on four. So the marker is removed, and the test must pass. No test shows the loss after six hours, which takes a full-size run.

With [controls](../../decisions/controls-and-null-space.md), seed 9511 keeps 0.93 after one hour and 0.91 after six, at full size. No fix was tried. `test_inventory_keeps_the_margin_at_full_size` is expected to fail.

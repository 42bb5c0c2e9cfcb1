# The defence

Figures are tuning runs on the small network, as gain over the thermostat (see `estimator-and-network.md`). An
attack is named by its shape and its size in honest standard deviations; it pushes against the running honest mean
unless stated. Results on held-out seeds are in `docs/results.md`.

## Problem

Clipping, a test on the top principal directions and the pessimistic aggregate stop the published attacks, and not
the moderate ones. With 188 rows of 32 episodes, after 480 rounds (honest: 1.48):

| Defence | IPM | ALIE | Shifted 2.5 | Shifted 4 | Pinned 5 | Shifted 8 |
|---|---|---|---|---|---|---|
| Clipping | -32.6 | -1.51 | 1.44 | 0.94 | 0.25 | -29.9 |
| Clipping, pessimistic aggregate | 0.38 | 1.42 | 1.40 | 0.90 | 0.75 | 0.44 |
| Clipping, principal-direction test | 1.47 | 1.47 | 1.42 | 1.15 | 1.18 | 1.49 |
| All three (commit 30c08e4) | 1.48 | 1.47 | 1.40 | 1.21 | 1.20 | 1.49 |

Worse, without a collusion filter a shift of 3 looked stable for 240 rounds (1.36) and had collapsed by round 720
(0.50). Normalized advantages bound the honest restoring force, so a large enough bias has no equilibrium.

## What the honest gradients look like

Whitened, they are nearly Gaussian (kurtosis 3.1 to 5.6), with eigenvalues from 7 down to 1.1 at index 64. A shift
of 3 adds an eigenvalue near 3, among about ten honest ones. But of a trace of 355, **only 8 persists between two
submissions of one agent**. The rest is sampling noise, which an agent's own history averages away.

## Projection pursuit replaced the principal-direction test

An eigenvector mixes the attack with honest directions of similar variance. Turning each one repeatedly towards the
mean of its top fifth, in whitened coordinates, finds the group itself. With a retuned step it raised a shift of 4.5
to 1.46 of 1.55. Over-relaxing the iteration made it worse.

## The history filter

Each agent has a decaying sum of residuals, and the same pursuit runs on the sums of the 3,000 latest agents. On
recorded colluders at 2 sigma the separation that it found was 3.1 standard deviations; 3.7 after whitening by the
covariance of single residuals; 5.0 after adding the found groups' means to the search space.

What to do with a found group took three tries (188 rows of 32 episodes, 480 rounds; the step size was
retuned between the third and fourth rows, which moved the honest run by under 0.01):

| Rule | Honest | Shifted 1.5 | Shifted 2.2 | Shifted 3 |
|---|---|---|---|---|
| No history | 1.555 | 1.511 | 1.407 | 1.429 |
| Cap every group's tail influence at 0.15, weight falling with the square | 1.535 | 1.232 | 1.417 | 1.456 |
| The same at 0.1, with the sixth power | 1.438 | **-1.595** | 0.632 | 1.437 |
| Cap at 0.2 by plain clipping, scale floored at the noise | 1.557 | 1.512 | 1.432 | 1.416 |
| Remove only groups of at least 14% beyond 2.5 sigma; cap smaller ones at 0.6 | 1.556 | 1.526 | 1.521 | 1.538 |

**Capping every group was the wrong guess.** The buildings that a policy hurts form a coherent group too. Lowering
their weight hurts them more, which separates them further: an undetected attack then had the filter as an ally.
Size is what tells the two apart here: in honest runs under a tenth of the agents separate on any test, and an
attack gains with every agent that it uses. Lowering the distance to 2.1, or measuring it against the majority's spread
without the noise floor, took a tenth to a fifth of the honest weight again and lost up to 0.05.

The price is a gap. Twelve percent of the agents at 4 sigma are no coalition, and stay under the cap: 1.435 against
1.535 after 240 rounds. A cap of 0.35 gave 1.449.

At a rotation the sums are mapped to the new block through the cross Fisher matrix; a reset would give the
colluders a free period every hour. The table is not replicated: it is megabytes, and a version carries 17 bytes.

## What the attack suite then broke

| Attack | Cause | Change | After (125 rows of 64, 360 rounds; honest 1.554) |
|---|---|---|---|
| Identical rows near the center | They shrink the majority's scale: 13% of honest rows refused | Test groups one at a time, without the refused rows; refuse norms below a quarter of the median | 1.550, no honest row refused |
| IPM at scale 1 | Rows of almost no norm stall the aggregate | The same | 1.555 |
| Decoys: 48 groups each replay one gradient | They fill the 16 principal directions | Weight falls if a sum is 1.6 times longer than independent residuals give | 1.497 |
| Sign flip among 10 agents on CartPole | Clipped to the largest honest norm, three rows cancel seven | Clip to the median, and further beyond 1.5 medians | 500 on four seeds, with the change in `step-size.md` |

The first decoy rule compared each sum with the fleet's median sum. The damping schedule and rotations change that
median, and honest agents lost a third to a half of their weight. An agent's own energy is the right reference.

## Is the pessimistic aggregate still needed?

It is the easiest part to stall, and against fixed attacks it gains little once the filters work. A blend towards
the plain mean keeps the sign guarantee and was tried (360 rounds):

| Share of the plain mean | Honest | Mirrored 1.6 | True-gradient descent 2.2 | **Adaptive** |
|---|---|---|---|---|
| 0 (chosen) | 1.554 | 1.502 | 1.508 | 1.509 |
| 0.5 | 1.547 | 1.526 | 1.499 | 1.477 |
| 1 | | 1.532 | 1.471 | 1.202 |

An attacker who searches each round finds what the filters miss, and only the aggregate's bound holds against that.

## A narrow simulator

Normalized advantages make the fleet's gradient covariance an estimate of its Fisher matrix. When the median whitened
norm is over twice the prediction, that covariance is added to the simulator's matrix. After 240 rounds (1.535 with
the default simulator):

| Simulator | Repaired rounds | With repair | Without | With repair, shifted 3 | Without, shifted 3 |
|---|---|---|---|---|---|
| Diversity 0.7 | none | 1.535 | 1.535 | 1.516 | |
| Diversity 0.5 | 3% | 1.543 | 1.525 | 1.474 | |
| Diversity 0.3 | all | 1.512 | 1.518 | 1.452 | |
| One building on one day | all | 1.516 | 1.425, erratic | 1.453 | 1.386, after a fall to -0.92 |
| Twice the default mismatch | none | 1.526 | 1.526 | 1.501 | |

Wrong dynamics cost almost nothing, since the simulator supplies no direction. Missing states do.

## Overlong rows that clipping hid

The final matrix found a break: ALIE at 2.2 to 3.2 deviations kept 0.87 to 0.90. Its whitened rows are several medians
long. Clipping by the square of the excess shrank them to a cluster near the center, under 1% of them were refused, and
the cluster narrowed the majority's spread, so honest tails were refused instead. The small-norm rule existed for exactly
such a cluster, but tested the norm before clipping.

Two fixes were found independently, and both are in:

| Fix | Alone, on a tuning seed, under ALIE 2.2 | Gap that the other covers |
|---|---|---|
| Refuse a group of overlong rows that point the same way | After 0.4 h: return -3.13 to -2.86, honest refusals 25% to 3%; the honest run is bit-identical | Long rows in unrelated directions |
| Apply the small-norm rule after clipping, so refuse beyond 3 medians | After 3 h: retained gain 0.892 to 0.996 | Aligned rows of 1.5 to 3 medians |

The cost shows on the water-heater example, in its first ten rounds with no attack: 1% to 6% of honest rows refused,
against none. Strong early gradients there are both long and aligned.

That example's test then failed: its tenth version had a return of -6.3. The fixes were the obvious suspect, but the
code before them had such drops on six of eight seeds too, at other rounds. Default steps overshoot that task's cliff.
The largest drop between versions, over 30 rounds and eight seeds: 2.4 at `step_size=2`, 3.4 at 1, 2.7 with
`max_increment_divergence=0.03`, and none at `step_size=0.5`, which the example now sets. The test is unchanged. `step-size.md`
has the step size that now adapts to such a task.

`remembering-colluders.md` replaced the test for aligned rows, and changed the weights that this file describes.

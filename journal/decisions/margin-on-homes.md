# The margin on homes

**Problem.** On `homes.toml`, `graded_cooling_events` left a retained gain of 0.78, which was below the learner alone.

Figures are gains over the thermostat at full size, on one seed, and mostly the mean of the last three evaluations of 1 to 2 hours. Differences under 0.03 are noise, and under 0.004 on `murrow.toml`.
The homes' model and reward changed during this work, so compare figures only within a table. `experiments/trusted_variants.py` runs `trimmed`, `full_scale` and `no_rank_bonus`.

## 1. Where the return was lost

| Gain on cooling days, with and without events | Plants | The learner's simulator, per 10 kW |
|---|---|---|
| Honest | 0.45, 0.14 | 0.41, 0.08 |
| `graded_cooling_events` | 0.39, 0.08 | 0.39, 0.13 |

**Wrong guess:** that a cumulative limit on the simulator's loss would help. The simulator does not see this loss. The plants' return had a slope at its optimum: moving every setpoint by 0.1 K
towards discomfort cost 0.15, and the opposite move gained 0.06. For the same reason `graded_descent`, which uses the hourly model's derivatives, raised the return, and version 3 (0.91) beat the converged policy (0.77).

The evaluation was also chaotic. An offset of 0.01 K changed single episodes by up to 84, and two similar policies differed with a standard error of 0.03 on 8,000 episodes. We used 24,000 or 32,000.

The attack works in the leading Fisher directions, where the fleet's gain was up to 2. The first 16 hold 5% of a building row's squared norm, and 45% of an `inventory` row's.
Adversaries can put a whole row there, and the ridge of 0.01 allows them the same mean on both tasks. The members' correction is proportional to their own part.

## 2. Which channel helps

The fleet has a direct term and its votes for members. We had never measured them apart.

| | `year` | Shifted ranges | `homes` | `homes`, `graded_cooling_events` | `inventory` |
|---|---|---|---|---|---|
| The learner alone | 1.92 | 1.84 | 0.74 | | 11.1 |
| Only the direct term | 1.93 | 1.83 | 0.77 | 0.66 | |
| Only the votes | 1.94 | 1.91 | 0.75 | 0.72 | 12.1 |
| Both | 1.95 | 1.90 | 0.81 | 0.63 | 13.7 |

On buildings, the direct term did most of the harm and little of the good. So the conflict that [fleet-influence.md](fleet-influence.md) found between shifted ranges and the worst type came from tuning both channels together.

## 3. The direct term

| Design | `homes`: honest; attacked | `inventory`: honest; `graded_descent` |
|---|---|---|
| Before | 0.81; 0.63 | 13.7; 11.9 |
| 0.3 of the term | 0.78; 0.70 | |
| A ridge of 0.001 in the leading 32 directions | 0.82; 0.70 | |
| Trimmed by 20% | 0.80; 0.73 | 13.5; 12.1 |
| Trimmed by 30%, at 3 times the gain | | 13.9; 12.7 |
| Trimmed by 20%, at 8 times the gain | | 14.1; 13.1 |

The trimmed term is the shortest mean that remains after removing a share of the weight, in the leading 16 directions. Its figures flatter it, because the graded attacks solve for the shrinkage that it lacks.
We rejected it by argument: a few untrimmed adversaries can cancel any component of the honest mean `h`, and so turn half of `|h|` towards any target. At the gain that `inventory` needs, that exceeds the old term on buildings.
Our own search for such rows was weaker than the graded attacks.

We chose to scale the term by the members' mean gain, which no adversary can change. It is 0.04 on buildings, 0.1 to 0.2 on Pendulum, 0.26 on `battery`, 0.37 on `valve` and 0.46 on `inventory`.
The scale never raises the fleet's influence, the theorem is unchanged, and the existing attacks remain optimal. On a revised homes model, after half an hour:

| | Honest | `graded_cooling_events` | `graded_no_preparation` | `graded_heating_events` | `graded_discomfort` |
|---|---|---|---|---|---|
| Full scale | 0.99 | 0.89 | 0.89 | 0.91 | 0.90 |
| **Scaled** | 0.98 | 0.97 | 0.96 | 0.98 | 0.97 |

With five ranges wrong by a factor of 2.4, the learner alone has 1.41, the full scale 1.63, and the scaled term 1.59.

## 4. The votes

One round's votes mostly reflect the members' days. A bonus for the previous rank accumulates them, and needs no new state. It helps adversaries too, who had voted with full weight.
The workshops have 4.7 with no attack.

| Rank bonus; other changes | `murrow` at 2 hours | Shifted ranges | Workshops, `graded_minority` | Workshops, votes against them |
|---|---|---|---|---|
| 0 | 1.635 | 1.89 | 4.15 | 4.26 (spread votes) |
| 0; shrunk | 1.633 | 1.92 | 4.34 | 4.48 (spread) |
| 2 | 1.642 | 1.93 | 3.86 | 3.67 (equal votes) |
| 2; shrunk | 1.639 | 1.94 | 4.07 | 4.55 (equal), 4.48 (spread) |
| 2; shrunk, 30% retained | 1.634 | 1.93 | 4.24 | 4.48 (spread) |
| 5; shrunk, half the sharpness | 1.641 | 1.93 | 3.63 | 4.21 (equal) |
| 1; shrunk and weighted | 1.636 | 1.94 | 4.32 | 4.23 (spread) |
| **2; shrunk and weighted** | 1.640 | 1.96 | 4.26 | 4.50 (spread) |

Shrinkage is no bound here, because a ranking has no scale. On recorded rounds, it lowered the scores' correlation with the target of equal votes from 0.26 to 0.16, but raised that of spread votes from 0.12 to 0.23.

Taking the drift and coalition limits from new members only raised `inventory` under `graded_descent` from 11.4 to 11.8 after 3 hours.

## 5. What did not help

| Change | `year`, against 1.93 to 1.96 |
|---|---|
| Members weighted by their gradients' true size, or its root | 1.81; 1.85. The extreme members of the ranges dominate. `homes` fell from 0.98 to 0.83 |
| Members not normalized after whitening; a ridge of 3 | 1.96; 1.96 |
| Half or twice the trusted step; a larger step that decays faster | 1.91, 1.92; 1.96 |
| 512 members | 0.01 more, at twice the simulator's cost |
| A damping of 0.005 or 0.15 | No change; 0.02 less |

Averaging the iterates is untried. It needs a second policy in the committed state.

## 6. The final screen

These runs used new seeds, in January and July. The homes have 24,000 episodes and the others 16,000. The graded attacks ran for 1.5 to 6 hours, and mostly for 2 on the final homes.

| Lowest retained gain from hour 1 | Honest gain | The earlier learner, January | Now |
|---|---|---|---|
| `homes` at e5a319c | 1.82 | 0.906 (3 attacks) | 0.950 (13 attacks) |
| `homes` at 9ec78ab, the final model | 1.48 | 0.958 (2 attacks) | 0.960 (8 attacks); 0.972 under those 2 |
| `year` | 2.02 | | 0.971; the worst type ends at 0.91 |

**Most of the rise from 0.78 came from the homes' new model and reward**, which raised the gain from 0.89 and reduced the slope of section 1.
The remaining margin is thin against the noise: on the scenario's 8,000 episodes at e5a319c, one attack reached 0.947, and the learner alone 0.933.

Shifted ranges keep 0.96 to 0.97 of the gain, and `murrow.toml` has -2.6698 against -2.6735. `inventory` has 13.5, and 11.4 under `graded_descent`, which cancels the fleet's term.
On `examples/own_calendar`, 70% `drift` stays above -1.94 for 3 hours on two seeds, where version 0 has -2.47.

The smaller term makes the step sizes of stage 8 vary less. Their correlation between a replay and a rerun fell from 0.94 to 0.80, and their root-mean-square difference rose from 0.60 to 0.76.
The test of that correlation now sets `fleet_weight = 10`.

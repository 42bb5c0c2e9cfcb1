# Instability at a long lag

**Problem.** The test of a constant lag of 12 versions passed only on its own seed. On three of eight seeds, the tracking task's gain fell from 0.95 to between 0.59 and 0.84
and stayed low for 20 rounds or more. Release 0.5.0 fell on four.

## Cause

The first guess was an overshoot that the corrective steps missed, because sampling noise inflates the slope. A trace refuted it: in the harmful steps, the simulator's
change of gradient was nearly orthogonal to the fleet's mean, and most had a divergence of only 0.002. What grew was the distance of the coefficients from the agents' version,
from 0.07 to 0.38 in root mean square. The probable mechanism is that an old gradient belongs to old features, and the new metric amplifies the part that no longer fits.
That moves the features further. Only single steps had a limit, of 0.15.

With ranges, four seeds of four were stable without any change, since the members' gradients have no lag. On buildings with ordinary links, the distance stays under 0.05.

## Designs

With `c` for that distance:

| | Before | A: the step ends within 0.1 of the agents' version | B: the fleet's step size times `1 - (c / 0.1)²` | **C: the step's limit is `0.15 (1 - c / 0.1)`, without ranges only** |
|---|---|---|---|---|
| Tracking, lowest gain of every tenth round from round 30 | 0.62 | 0.95 | 0.91 | 0.93, on 16 seeds |
| `small_fleet`, slow, at 1 hour | -153, -146 | -625, -618 | -147, -151 | Unchanged |
| `small`, slow, at 2 hours | -2.671, -2.670 | -2.682, -2.677 | -2.676, -2.671 | Unchanged |
| `inventory`, slow, at 0.5 hours | -10.1, -10.0 | -16.2, -14.7 | -10.4, -10.5 | -10.0, -10.1 |
| The same at 2 hours | -9.85, -9.85 | -9.51, -9.47 | -10.92, -10.68 | -9.92, -10.00 |
| `inventory` at 2 hours | -9.73, -9.65 | -9.74, -9.60 | -9.62, -9.78 | -9.63, -9.47 |
| `valve` and `battery` at 2 hours | -4.115, -5.052 | -4.115, -5.052 | -4.111, -5.056 | -4.106, -5.044 |
| `cartpole`, slow, at 3 hours | 186, 109 | 148, 451 | 363, 110 | 71, 36 |

Slow means that every link has a delay of 150 to 400 s. The seeds are 31 and 32. A also limits the trusted step, which needs no limit. C changes nothing at lag 0.

Slow `cartpole` is chaotic, so it ran on six more seeds, with and without its attack. The mean final return was 116 before and 230 with C, of a possible 500.

**Left.** That case is still poor. Seven of those twelve runs, including five honest ones, rolled back twice and so paused; before, all twelve did.

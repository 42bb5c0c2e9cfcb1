# Corrective steps

The brief builds on variance-reduced corrective steps, and in release 0.4.0 they ran in 3 of 59 versions. Simulator gradients are now cheap, so every version can have them.
Figures are returns over the thermostat's, on `murrow.toml` with a [192, 192] network and one seed. "Slow" has every delay in 300 to 600 s, for a lag of about 30 versions.

| Correction added to the fleet's gradient | Ordinary links | Slow, 166 versions | Slow, 106 versions |
|---|---|---|---|
| None | 1.626 at 2 hours, 1.620 at 1.5 | 1.54 | 1.518 |
| The full difference of simulator gradients, as in SVRG | 1.543 at 2 hours | 1.34 | |
| The same, shrunk by its estimated noise | 1.580 at 2 hours | 1.45 | |
| One curvature, measured along the displacement | 1.617 at 1.5 hours | 1.26 | |
| The difference in the fleet's 32 principal directions and along the step | | | 1.501 |
| Only along the step, and only to shorten it | | | 1.519 |
| The same, stopping halfway to the predicted optimum | 1.620 at 1.5 hours | | 1.531 |
| Along the step, with a step size that falls with the lag | | | 1.544 |

**Wrong guess:** that textbook SVRG would be nearly free of noise with common random numbers. It was harmful. The probable cause is that the simulator's buildings disagree along other directions than
the fleet's, so the shrinkage does not damp their noise, and those directions have a high curvature. The curvature along the displacement is too low, because a displacement lies mostly in flat directions.

We chose the last two rows together. The simulator then cannot turn a step, which also keeps the theorem simple. The gain is small on buildings, because the drift limit already stops most overshoots:
with that limit at 8, the slow run has 1.41 without corrective steps (and with a step size that falls with the lag) and 1.51 with them.

The rounding error used to be carried to the next step in the learner's memory. Rounding is now random and unbiased, and each coefficient compensates for the ones before it in the Fisher metric, so nothing needs carrying.

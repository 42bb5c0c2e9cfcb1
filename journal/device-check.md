# The controller's own check of a version

**Problem.** With 40% adversaries the committed policy can be far worse than a thermostat, and every building ran it.

A controller rates each version on its own fitted model. "Clearly worse" is a fixed 1% of the schedule's rating, which is about 0.02 of gain. I rejected
a significance test: an attack that harms only event days has a high variance, and would pass it.

`small.toml`, seed 72, one hour, with the learner of commit de74607, which neither paused nor rolled back in these runs. The schedule has -2.887, so the
goal is -2.918. The realized return is from 63 buildings.

| Attack | Share | Committed policy | Realized | Lowest realized | Acting on the latest version |
|---|---|---|---|---|---|
| `drift` | 40% | -4.31 | -2.744 | -2.888 | 43% |
| | 70% | -10.61 | -2.830 | -2.896 | 19% |
| `no_comfort_term` | 40% | -2.93 | -2.723 | -2.888 | 41% |
| | 70% | -6.84 | -2.790 | -2.888 | 0 |
| `negated_reward` | 40% | -3.06 | -2.831 | -2.899 | 32% |
| | 70% | -35.34 | -2.889 | -2.889 | 0 |

In an honest hour of `murrow.toml`, 88% act on the latest version.

**A wrong estimate.** To remove the sample's noise, I first corrected each building by the sample's error for the version that it ran. Under `drift` that
gave -2.22, above perfect foresight. A harmful version's error comes from the buildings that it harms, and it was credited to those that it spares.
The report now adds the sample's paired gain over the schedule to the schedule's return, and gives the standard error.

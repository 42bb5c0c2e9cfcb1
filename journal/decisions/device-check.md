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

## Rating today's plan

**Problem.** Sixteen random logged days missed a policy that harms only days like the coming one. A 1% tolerance against the tuned schedule refused good versions,
and with a schedule as the only fallback, a house in which the schedule loses to its thermostat had no good choice.

The controller acts today, so it now rates today's own forecast, prices, events and occupancy. A version that is harmless today may act, whatever it would do in another season.
The tuned schedule is no longer a candidate: it is what made the check refuse, and version 0 imitates it anyway. The best version is still chosen on general days. Choosing it on
today alone would let a poisoned version replace the good one on a mild day, when all ratings are equal.

`year.toml` with the learner of commit 67e386a, 2 honest hours, all 2,000 buildings: the committed policy has -6.613 and the buildings realize -6.564, which is 1.03 of its gain.
The ratio exceeds 1 because each building takes the better candidate for its day. 86% to 96% of the hours use the latest version.

Under `subgroup_minority` with 30% adversaries, that learner committed -13.41 after 1.5 hours, and the buildings realized -6.66. On 411 workshops, the poisoned policy has -217.9.
They realize -8.65 if they hold an honest version (-8.48), and -11.10 if they hold none. Their thermostat has -13.21 and the tuned schedule -10.11, so a device that has only ever seen
poisoned versions does worse than it would with the schedule as a candidate.

The estimate from a sample uses the closest harmless version as its control variate. The harmful ones stay excluded for the reason above.

## Measurements

The first check of back-up energy compared it with the heat that the heat pump could not supply. In six EnergyPlus houses it fell back on 5 of 168 winter days, all wrongly:
a thermostat that keeps its heater on until the cycle ends exceeds that prediction under any setpoints. The excess is now estimated from the hours that follow no rise of the setpoint,
and the tolerance grows with the days since the harm. That left 0 of 168. The fallback's own step of the setpoint also started the heater, so it is now limited like the policy's.

In three harder houses, a fixed margin of 0.5 K took a light house's cycling for discomfort on 7 of 28 winter days. With the swing estimated from the fit's errors, 6 of those houses' 168 days remain. Most of them follow
days with 30 to 60 kWh of back-up that the model did not predict, and the policy was still no worse than the thermostat.

## Without a model

A permanent random holdout would detect everything, at a fixed share of the gain. A trial that only a drop of the returns starts costs less. Measured on 100 training buildings of `year.toml` over 365
consecutive days, with the tuned schedule as the good policy and the preferred temperature as the fallback:

| Allowance, cap and threshold, in standard deviations | Gain kept under the good policy | Harm left of a constant action 1 | Of a constant -0.15 |
|---|---|---|---|
| 1, 3, 4 | 0.88 | 0.15 | 0.26 |
| 2, 4, 4 | 0.92 | 0.16 | 0.31 |
| **3, 5, 4** | 0.96 | 0.19 | 0.49 |
| 3, 5, 6 | 0.98 | 0.20 | 0.57 |

## The exact rules of 0.8.0

A **rating** is a mean return on the model, without exploration. Whenever the version or the plan changes, the controller rates four candidates on
today's plan, in 4 variations of its weather:

- the occupant's own setpoints, or the operator's schedule;
- a constant setpoint at the edge of the comfort band;
- the best version that it has seen;
- the latest version.

The latest version acts unless it is below the highest rating by more than 3% plus the price of 0.5 kWh per 150 m². The highest then acts.
The best version is the one with the highest rating on 12 logged days, a third of them shifted to other seasons. A rollback discards it, and so does a policy from a cluster with another server key.

Each midnight, the controller compares the policy's hours in the last 14 days with the model's prediction for the same setpoints. It falls back to the
occupant's own setpoints if, over the last `n` days for any `n`, either measurement exceeds 1.5 times its prediction by more than this:

| Measurement | Tolerance |
|---|---|
| Occupied K·h more than 0.5 K, and more than the swing, outside the comfort band | 6 `sqrt(n)` |
| A heat pump's resistance heating, in kWh per 150 m² | 10 `sqrt(n)` |

An error that also occurs without the policy is subtracted. The policy returns when the fallback shows the same error, or when the excess has aged.
An hour counts for at most one tolerance, so one reading alone never stops the policy. A day counts for at most two tolerances, so one such day stops the policy for at most 3 days.

# Simulating the controller that ships

**Problem.** Simulated controllers trained on the whole year, with days weighted by the true fleet's costs. A real one has 28 days of one season.
An approximation of that limit had already lowered release 0.5.0's gain from 2.02 to 1.58.

`OwnBuildingTask` now takes many buildings at once, and `simulate`, `fleet` and `BuildingController` all call it. One difference remains. A simulated controller fits
the last 7 of its 28 days with 4 iterations, and a device fits all of them with 12. The first fit is already a tenth of a short run's time, and a week gave the true model's policy before.

## What the real log did

Gain over the thermostat on `year.toml` after 1.5 hours, one seed, with the fleet's shrunk mean alone and no simulator step. The schedule has 1.40, and version 0 has 1.27.

| Other seasons | Their share | Days chosen | January | July |
|---|---|---|---|---|
| Only the temperature is shifted (0.5.0) | 0.25 | Uniformly | 1.76 | 0.90 |
| The same | 0.25 | By cost | 1.77 | 1.27 |
| The same | 0.6 | By cost | 1.77 | 1.38 |
| The same, with true models | 0.6 | By cost | 1.83 | 1.36 |
| Also the sun, the daily swing and evening events | 0.25 | By cost | 1.80 | 1.65 |
| **The same** | **0.6** | **By cost** | **1.85** | **1.74** |
| The same | 0.9 | By cost | 1.83 | 1.74 |
| The same, no colder than -5 °C | 0.6 | By cost | 1.86 | 1.67 |
| The same, with true models | 0.6 | By cost | 1.87 | 1.78 |

So an honest July fleet of 0.5.0's controllers made the policy worse than version 0, by teaching it winter days with July's sun.

**Wrong guess:** that the fault was the model, because mild weather hardly determines the heat loss. True models gained at most 0.06, and random errors of 25% on the parameters gained 0.02. The days mattered.

## Choosing days by cost

0.5.0 weighted a calendar's days by the true fleet's costs, which neither a device nor the learner knows. Now each episode draws 8 candidate days, runs a thermostat on
them, and keeps one by cost, with the factor that makes the mean unbiased. This needs no calendar, so the device and the learner's simulator share it.
For the learner alone it raised the gain from 1.63 to 1.80. A uniform share of 0.05 or 0.45 in place of 0.2 changed nothing beyond noise.

## The simulator's ranges

They come from the earlier study, whose author had read the fleet's type table, so they flatter the result. The shifted and partial ranges of `docs/results.md` measure by how much.
Letting some draws exceed each range by up to 70% cost the default ranges 0.04, and gained 0.05 with shifted ones, so we did not keep it.
Varying the days' temperatures and events changed the gain by under 0.02, and stays for days beyond the calendar's records.

Version 0 still imitates the schedule on the states of the built-in building types. On the wide ranges it fell from -7.10 to -7.21, and seven settings of the fit did not recover that. It uses no reward or dynamics of those types.

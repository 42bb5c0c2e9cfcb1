# Independent plants

**Problem.** Release 0.5.0 lost to a plain thermostat in winter on real equipment, and nothing in the repository could show it. The simulated
buildings had the model's structure. The OCHRE example ran in 10-minute steps, and from 5 minutes up OCHRE silently replaces its on/off thermostat with
equipment that holds the setpoint exactly. So our one independent test shared the assumption that it should have tested.

## Design

| Question | Options | Choice |
|---|---|---|
| Houses | The package's 32 IDF files are all commercial or apartment buildings | Generate epJSON from about ten numbers, so that another house is three lines of TOML |
| On/off control | EnergyPlus's thermostat runs a part load that meets the setpoint. Injecting heat from Python would lose its coils, defrosting and latent load | Real coils, and a thermostat in Python that drives unreachable setpoints. 0.12 s per day at 2-minute steps |
| Two simulators | OCHRE needs NumPy 1, and EnergyPlus owns the main loop | One process per house, with JSON lines. The study is shared, and OCHRE's part is one file. It costs 13 s to start and 1 s per day, so thermostat runs are cached |
| Equal discomfort | Interpolating the metrics of two thermostats flatters the policy, because discomfort is convex in the offset | Interpolate only the offset, and run it. The houses' mean discomfort is then within 3% of the policy's |
| Schedule | Tuned on the scenario's fleet, in the plant, or on each house's model | In the plant for EnergyPlus (10 minutes on 3 cores). OCHRE is too slow for that, and the fleet's schedule is weak in its winter (1.34 below the policy), so the schedule per house is reported too |

The plants' parameters were chosen before any policy ran in them, and not changed afterwards.

## Reproducing the loss

Release 0.5.0's controller, with 2 honest fleet hours of `year.toml`; Washington Dulles, 28 winter days, `year.toml`'s reward.

| Return | Own thermostat | Best thermostat | Schedule | Policy | First policy of `homes.toml`, new controller |
|---|---|---|---|---|---|
| `two_storeys` | -15.4 | -15.0 | -19.0 | -26.8 | -12.2 |
| `slab` | -14.3 | -14.1 | -14.2 | -18.4 | -11.5 |
| `basement` | -5.6 | -5.3 | -4.6 | -3.9 | -3.6 |

The old check accepted the policy in every hour. **Wrong guess:** we expected the resistance heater to cause the loss. The old policy used less of it than the
best thermostat (4.9 against 6.5 kWh a day in `two_storeys`), and had less cost and event load. Its discomfort was 8.5 against 1.8 K·h. On a cold night the
heat pump is saturated, and the room settles near the droop below a setpoint that the old model believed was held.

## What the plants found

These runs used Dulles and Chicago. The manual's figures use Oklahoma City and Denver, after all of these changes.

| Finding | Result |
|---|---|
| A live cluster's learner could not load `homes.toml`: it took 35 observations for a job without heating | Fixed. The study's cluster test covers it |
| False `UNDERPERFORMING` on 5 of 168 winter days, all with an event; one cost 14 | The check now blames the policy only for back-up that it can cause |
| The fallback's own jump to the occupant's setpoint started the heater: 35 against 32 kWh | It ramps |
| `dual_fuel` refused a good policy in 19% of hours, because the model had no compressor lockout | Modelled |
| A fixed temperature swing misrated a thermostat with a 2 °F differential | Estimated per home |
| A very light house with a 0.6 K droop fell back on 7 of 28 Chicago days | 2 of 28 remain |
| An undersized heat pump in Chicago, with a nameplate heat loss that is far too low: own thermostat -59.9, controller -61.6, unchecked policy -92.5 | The check removes most of the harm, but not all: -49.4 against -47.7 under the final reward |
| A policy with an output bias of +0.15 was refused in 89 to 100% of hours. With -0.3, one house ended at -3.26 against its thermostat's -2.92 | Not measured again |

## All held-out runs

Each policy trained under `mixed`. The manual has each plant's last run. These are winter's gain over the own thermostat, and changes from the matched thermostat.

| Plant | Commit | Policy | Gain | Event load | Cost | Peak | Daily peak | Fault days in all periods |
|---|---|---|---|---|---|---|---|---|
| EnergyPlus | b9334d0 | 2 hours, seed 7 | 0.91 | -46% | -1% | -4% | +10% | 0 |
| EnergyPlus | a0f1595 | 6 hours, seed 6101 | 0.90 | -48% | -1% | +2% | +12% | 0 |
| EnergyPlus | a0f1595 | The same, and `--training-versions 60` | 0.95 | -49% | -1% | +3% | +11% | 1 |
| EnergyPlus | 4dcac8c | 3 hours, seed 6102 | 0.92 | -44% | -2% | +11% | +7% | 0 |
| OCHRE | b9334d0 | 2 hours, seed 7 | 1.74 | -55% | -1% | +6% | +17% | 0 |
| OCHRE | a0f1595 | 6 hours, seed 6101 | 1.78 | -57% | 0% | +12% | +13% | 0 |
| OCHRE | 4dcac8c | 3 hours, seed 6102 | 1.13 | -35% | -1% | +10% | +3% | 0 |

Training on the houses adds little: 0.05 in winter and 0.13 in summer. At 4dcac8c only the heat pump pre-heats. The daily peak fell,
but so did OCHRE's gain and event relief, and its oversized heat pump refused the policy in 42% of hours. The policy changed too, so the cause is not isolated.

## Afterwards

Winter missed the goals for cost and peak, and OCHRE's check refused the policy in 40% of summer hours. [Refinement](refinement.md) continues from there.

## Measurements for 0.8.0

The policy is that of `fleetgrad simulate scenarios/homes.toml --seed 7101 --set environment.seed=7101`, under the `mixed` attack and with no
training on these houses. The weather is Oklahoma City's typical year for EnergyPlus, and Denver's for OCHRE. The heat wave adds 6 K to a week of it.
The controller was developed against these houses and eight more, in other cities' weather. With cached thermostats, the studies take about 2 and 4 minutes on 6 cores of a
shared AMD EPYC virtual machine, and two to three times as long without. Every metric, house and controller is in the full tables for
EnergyPlus and OCHRE.

Gains are in return per house and day, with the standard error over days. Percentages are changes from `matched_thermostat`. The **peak** is the period's
highest hour of the houses' mean power, and the **daily peak** is the mean of each day's highest.

| Period | Days | Gain over `own_thermostat` | Over `schedule` | Over `house_schedule` | Event load | Cost | Peak | Daily peak | K·h, from `own_thermostat` to `policy` |
|---|---|---|---|---|---|---|---|---|---|
| EnergyPlus, winter | 42 | +1.36 ± 0.28 | +0.21 ± 0.19 | +0.06 ± 0.11 | -65% | -2% | -5% | +13% | 0.7 to 5.4 |
| EnergyPlus, summer | 35 | +2.87 ± 0.46 | +0.12 ± 0.04 | +0.07 ± 0.04 | -92% | -13% | -8% | -5% | 0.3 to 5.6 |
| EnergyPlus, heat wave | 7 | +3.92 ± 1.32 | -0.02 ± 0.17 | +0.03 ± 0.21 | -88% | -11% | -10% | -17% | 0.5 to 8.8 |
| OCHRE, winter | 28 | +2.66 ± 0.33 | -0.24 ± 0.15 | +0.05 ± 0.14 | -65% | 0% | -4% | +15% | 1.4 to 6.5 |
| OCHRE, summer | 28 | +0.66 ± 0.18 | +0.09 ± 0.02 | +0.09 ± 0.03 | -100% | -24% | -17% | -6% | 0.4 to 1.9 |
| OCHRE, heat wave | 7 | +2.72 ± 0.50 | +0.08 ± 0.04 | +0.09 ± 0.03 | -100% | -19% | -3% | -1% | 0.8 to 4.9 |

No house has a lower return than under its own thermostat in any period. The limits are these:

- **In winter the policy shifts load, but saves at most 2% of the cost.** See the bound.
- It beats `schedule` clearly only in summer, and is below it in OCHRE's winter. That schedule raises the peak by 3% to 23% in every period, and winter cost by 6% to 12%.
  The controller gives up return to avoid a new peak.
- The period's peak falls, but the average winter day's rises. With so few houses, single cycles move the peak by about 5%.
- Occupants have more discomfort than under their own setpoints, which lie inside the comfort band. They never override here, so the controller sets back further than it would where they do.
- Harder cases do worse. Three difficult houses in a Chicago winter all beat their own thermostats, but cut event load by only 43%, and had faults on 12 of 84 days.
  An undersized heat pump with a wrong nameplate gained 5%, and refused the policy in 43% of hours.

| Winter return | `own_thermostat` | `best_thermostat` | `matched_thermostat` | `schedule` | `house_schedule` | `policy` |
|---|---|---|---|---|---|---|
| EnergyPlus `two_storeys` | -8.68 | -8.29 | -8.27 | -6.27 | -6.14 | -6.27 |
| EnergyPlus `slab` | -8.20 | -7.63 | -7.67 | -5.82 | -6.13 | -6.39 |
| EnergyPlus `basement` | -2.97 | -2.74 | -2.74 | -1.89 | -1.94 | -1.81 |
| EnergyPlus `furnace` | -6.61 | -6.29 | -6.29 | -6.98 | -6.08 | -6.00 |
| EnergyPlus `dual_fuel` | -5.04 | -4.72 | -4.76 | -4.50 | -4.42 | -4.15 |
| EnergyPlus `timed_backup` | -5.59 | -5.30 | -5.36 | -4.75 | -4.60 | -4.33 |
| OCHRE `furnace` | -6.02 | -5.98 | -5.98 | -6.17 | -5.83 | -5.85 |
| OCHRE `heat_pump` | -13.90 | -13.38 | -13.49 | -9.46 | -10.17 | -9.81 |
| OCHRE `oversized_heat_pump` | -11.39 | -10.99 | -11.07 | -6.98 | -7.49 | -7.68 |

The plants have no defects, so every fault would be false. The **next-day error** is the root mean square over 24 hours from midnight, given the day's setpoints and
weather. The autoregression has two lags, and gets the same inputs and up to 28 days of log as the controller's model.

| Period | Hours in which the policy acts | Days with a fault | Temperature error, K: model | Autoregression | Heat error, kW: model | Autoregression |
|---|---|---|---|---|---|---|
| EnergyPlus, winter | 99% | 0 of 252 | 0.52 | 0.87 | 0.89 | 1.28 |
| EnergyPlus, summer | 100% | 0 of 210 | 0.34 | 0.35 | 0.86 | 0.89 |
| EnergyPlus, heat wave | 99% | 0 of 42 | 0.34 | 0.35 | 0.83 | 0.90 |
| OCHRE, winter | 100% | 0 of 84 | 0.40 | 0.48 | 0.69 | 0.81 |
| OCHRE, summer | 100% | 0 of 84 | 0.39 | 0.77 | 0.57 | 0.71 |
| OCHRE, heat wave | 100% | 0 of 21 | 0.35 | 0.91 | 0.73 | 1.04 |

### Bound on the winter cost

    python -m experiments.plant_cost_bound examples/ochre/study.toml build/ochre/bin/python REPORT

`REPORT` is a study's `--output-file`. A linear program chooses each heating stage's output in every hour, with perfect foresight and the policy's discomfort, on models that are fitted in hindsight.
It ignores the thermostat and the reward, so no controller can save more on those models.

| Change of cost | EnergyPlus | OCHRE |
|---|---|---|
| With no other goal | -10.2% | -10.4% |
| With event load halved, and no higher peak | -10.1% | -9.9% |
| Also at most 1.5 K below the comfort band | -8.5% | -8.5% |
| That solution's temperatures, as setpoints in the plant | -1% | -2% |

So the buildings allow a saving of 5%, but those setpoints do not realize it: the thermostats use 1.6 and 2.5 times as much resistance heat. No tested controller reaches it in every study.
With a much higher weight on cost, the controller saved 2% to 5%, with 1.4 to 2.4 times the discomfort.

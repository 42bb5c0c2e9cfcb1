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

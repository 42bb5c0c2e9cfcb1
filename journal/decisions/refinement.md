# Refining the policy's day in each home

**Problem.** In EnergyPlus and OCHRE, winter event load fell by only 44% and 35%, and the peak rose by 10%. A schedule tuned per house beat the policy in OCHRE, the check
refused an honest policy in up to 42% of hours, and an undersized heat pump ended below its own thermostat.

Development used other weather than the shipped studies: their six EnergyPlus houses in Dulles, five new ones in Newark (resistance only, heat pump only, oversized, gas, small droop),
three hard ones in Chicago, and OCHRE's three in Colorado Springs. Percentages are changes from a thermostat that is interpolated to the same discomfort. With so few houses the highest
hour moves by about 5% between equivalent settings, so decisions used the mean of the ten highest hours (**top ten**).

## What hourly traces showed

| Loss | Cause |
|---|---|
| Peak | The last hours of pre-heating, not the rebound. In OCHRE the peak charge was 0.01 a day, because the free share of the rated power, which includes the back-up, exceeded the heat pump's whole power |
| Event load | The policy cannot see the thermal mass or the droop. It also drained heat before midnight, which was priced at midday's efficiency |
| Heat pump alone, resistance alone | It held 2.3 to 2.6 K below the preference all day, next to a discomfort limit that it cannot observe |
| Undersized heat pump | The recovery limit stopped at the band's edge, and the room settled a droop of 1.7 K below that. Without that ceiling: -43.7 against -50.9, with -47.7 for its own thermostat |
| Refusals | OCHRE's thermostat holds 0.3 K beyond its setpoint. The fit finds -0.25 to -0.35 K |

## Designs

Dulles winter, with the reward, model and policy of 9fee337.

| Design | Return | Event load | Cost | Top ten | CPU seconds per day |
|---|---|---|---|---|---|
| Accept or refuse the policy | -7.86 | -50% | -1.8% | +10% | 0.12 |
| Replan every hour from the measured state, 40 and then 6 steps | -7.27 | -67% | -2.3% | +7% | 0.9 |
| The same, starting from a constant setpoint | -7.28 | -66% | -2.2% | +3% | |
| The same, with 120 and 15 steps | -7.34 | -67% | -2.3% | +6% | |
| The same, within 1 K of the policy | -7.32 | -64% | -2.2% | +8% | |
| Replan only when the plan or the version changes | -7.28 | -67% | -2.1% | +9% | |

**Wrong guess:** that feedback matters. The thermostat is the feedback, so hourly replanning gained nothing here, and 1.1 of 28 in the hard houses. The shipped design has no state estimator:
it simulates from midnight, with the past hours fixed. 12 steps did as well as 24, and 4 weather variations nearly as well as 32. A day costs about 0.25 s, or 2.6 s if the version changes every hour.

**With enough steps and no bound, the shared policy adds nothing in these houses.** We kept it as the start, with a bound of 1.5 K, because the model is poor in the first days and knows little about
occupants; see the failure below.

## Each part by itself

Winter, with `event_charge` 1.5, `peak_charge` 5 and a policy trained for 1 hour. Cells are return / event load / top ten.

| | Dulles | Newark | Chicago | OCHRE |
|---|---|---|---|---|
| Shipped | -7.76 / -71% / -7% | -8.59 / -71% / -13% | -26.6 / -43% / 0% | -9.18 / -57% / +3% |
| No steps | -8.05 / -60% / -1% | -9.51 / -54% / -7% | -30.2 / -25% / +2% | -9.17 / -54% / +2% |
| No policy, as after a refusal | -8.55 / -49% / -10% | -9.40 / -48% / -9% | -28.2 / -32% / -2% | -9.71 / -45% / -7% |
| No limit at the season's peak | -7.41 / -81% / +11% | -8.13 / -79% / -2% | -24.1 / -56% / +7% | -8.07 / -79% / +18% |
| Overrides at the typical rate | -8.47 / -52% / -6% | -9.24 / -54% / -8% | -28.0 / -35% / +1% | -10.05 / -36% / -1% |

The season's limit costs return, because the reward does not price that peak. In OCHRE it takes all that refinement gains.

## Failures

- **The first version lost 4.1 a day to the bare policy in the simulated homes' winter** (32 homes, 21 days), while it gained in every plant. Their occupants override. The planner trusted a model
  of two days, let the room cool to stay under the peak limit, and set back again right after an override. With the bound growing over 7 days, the override cost following the logged rate, and
  that cost computed after the limit, the loss was 0.5. With the next weights it was a gain of 1.1 to 1.4.
- Training's premium on stored heat is linear, so the planner heated to its bound every cold evening, and OCHRE's cost rose by 6%. Without any premium the return fell by 0.3 to 0.7. Half is used.
- Lowering every day's peak threshold by 30% cut the daily peak from +12% to +4%, but not the top ten.
- Rating only refined candidates accepted a policy with an output bias of 0.3 in 49% of homes, harmlessly. Refusals are the operator's signal, so a version far below a thermostat is refused first, which left 20%.
  The undersized heat pump, whose nameplate misleads the policy, refuses in half of the hours, and still beats its own thermostat: -45.3 against -48.2.
- One night below a compressor's cut-off stopped the policy for up to 14 days. A day now counts for at most two tolerances. The Chicago houses still fall back on 8 to 12 of 84 winter days.

Poisoned policies, in 500 simulated homes that hold no good version, with the reward of 9fee337. The band edge has -6.27. Standard errors are about 0.2.

| Output bias | Unchecked | Old check | With refinement |
|---|---|---|---|
| 0 | -5.54 | -5.53 | -5.46 |
| 0.15 | -9.19 | -6.17 | -5.15 |
| 0.6 | -36.7 | -6.29 | -5.09 |
| -0.3 | -9.84 | -6.70 | -5.78 |
| -0.6 | -28.5 | -7.20 | -5.11 |

## Winter cost

Neither the policy nor refinement saves 5%. Giving the device other weights for (cost, event, discomfort, peak) shows the trade. Cells are cost / event load / K·h.

| Weights | Dulles | Newark | OCHRE |
|---|---|---|---|
| 1, 1.5, 0.07, 5 | -0.2% / -71% / 6.9 | -1.0% / -71% / 8.7 | +1.2% / -57% / 7.5 |
| 8, 3, 0.15, 20 | -3.2% / -57% / 10.2 | -5.4% / -60% / 13.9 | -1.9% / -43% / 10.6 |
| 16, 8, 0.1, 40 | -3.8% / -66% / 14.8 | -5.3% / -64% / 17.2 | -1.7% / -52% / 18.3 |

**Wrong guess:** that a bound would show 5% to be impossible. The [linear program](../../docs/independent-plants.md#bound-on-the-winter-cost) saves 9.3% in Dulles and 7.8% in OCHRE on the models.
It needs control of each stage, and sets back to 16 °C. Its temperatures, as setpoints in the Dulles plant, saved 1.5%, because the thermostats used 6.2 kWh of back-up a day in place of 3.4.

## Held-out runs

Both shipped studies ran twice, and no setting of the controller changed in between. The manual has the second run. The first had a policy of 3 hours, and the weights of "Each part by itself".
Its winter event load, cost and peak were -67%, -1% and -15% in EnergyPlus, and -65%, +1% and +0.4% in OCHRE.

OCHRE's schedule was then that of the scenario's fleet, and lost by 1.32 in winter. Tuned in the plant, it wins by 0.24 ± 0.15, with a peak 15% above the thermostat's.

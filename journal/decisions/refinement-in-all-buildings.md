# Refine the policy's day in every building, with a doubled peak price

On `year.toml`, model predictive control on each building's own fit gains 2.138, and the shared policy 1.92 after two hours. The policy observes only the nameplate.
Homes already refined its actions on their fit, and other buildings ran it in closed loop.

Gains on episodes 2,000 to 3,499, which are not those of the published figures, with a policy of two hours on seed 101. The paired standard error against the policy is 0.03.
The peaks are the highest mean power in kW on the 100 coldest and the 150 warmest days. A thermostat has 8.21 and 1.19.

| Controller | Gain | Peaks |
|---|---|---|
| The policy | 1.958 | 7.79, 1.06 |
| Its mean actions on the model, in open loop | 1.939 | |
| The homes' refinement, with their limit at the season's peak | 1.958 | |
| Without that limit | 2.282 | 7.87, 1.14 |
| That, with noise of 0.08 K in place of 0.15 K | 2.296 | 8.00, 1.15 |
| That, with twice the peak price; four times | 2.246; 2.188 | 7.70, 1.10; 7.59, 1.06 |
| That, with 0.9 of the peak threshold | 2.107 | 7.32, 1.05 |
| **Noise of 0.08 K and twice the price** | 2.278 | 7.86, 1.13 |
| No limit, within 0.5 K; 5 K; 5 K and 40 steps | 2.200; 2.284; 2.255 | |
| 5 K and 40 steps, starting from the band's edge | 2.227 | |
| The refinement's change, added to the policy in closed loop | 1.430 | |

- A wrong guess: that the last row would keep the policy's feedback. The policy reads the changed temperature as an error, and works against the change.
- The shared policy adds only 0.03 as a starting point for unbounded steps. It matters for the first week, whose fit is poor, and it bounds what a wrong model can do.
- These buildings have exactly the model's structure. The independent plants test the refinement only in homes.
- The price is a building's own peak, which rises from 1.82 to 2.04 kW on the published episodes, where a thermostat has 1.69. The gain there rises from 1.925 to 2.193, and no building type loses.
- On `murrow.toml`, before the last two changes, the gain rose from 1.567 to 1.720.

## Tests

| Old | New |
|---|---|
| `test_observations_from_the_log_are_those_of_the_task` called `DayRecord.compute_observations`, which only the closed loop used | It compares the same observations, from the days that the record gives the check |
| Realized shares above 0.99, 0.95 and -0.05 | Above 1.4, 0.96 of the first, and 1.2 |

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

## The exact rules of 0.8.0

1. Start from the candidate's 24 actions, averaged over the 4 variations. Hours that have passed keep the setpoints that were applied.
2. Take 12 steps of Adam on the mean return in 16 other variations. The step size falls linearly from 0.35 K, and each variation's setpoints get normal noise of 0.08 K, or 0.15 K in a home.
3. Keep every setpoint within the comfort limits, and within 1.5 K of its start. With `n` < 7 logged days, that is `n` / 7 of it.

These steps double the price of the peak charge. In a home, the log instead changes three terms of the reward:

| Term | Change |
|---|---|
| Peak charge, in refinement only | Take the highest threshold of the mode's logged days, without the free share of the rated power. Times 1.1 for heating or 0.8 for cooling, it limits today's threshold, down to 0.4 of its value. The price is 5 times as high if today's threshold was above 0.8 of that limit |
| Expected cost of overrides | Multiplied by `(1 + 10 overrides) / n` |
| The event charge's part in the price of heat that is stored at midnight | Halved |

The chosen candidate's refined actions then run until the next check, which also follows an override. A version whose unrefined rating is three tolerances below the band edge's is refused, whatever
refinement makes of it. A building that refuses both versions still responds to prices and events, because it refines the band edge too.

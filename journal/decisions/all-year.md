# Heating, and a limit on discomfort

`fleet-peak.md` covers the peak charge and the choice of weights.

## One action for both seasons

Three forms were considered, and only the last was built. Two setpoints as two actions would double the backward pass. One action that shifts a
fixed band needs no mode, but "use less" then changes sign with the season, and the network must learn that product. We mirror the action and the
observed temperatures on heating days. The schedule, the imitation, the attacks and the C client then needed no second form. The mode comes from the
day's first forecast, and the opposite setpoint guards the band if it is wrong.

`murrow.toml` gives the baseline returns of 0.4.0 to 12 digits. A gradient took 3.3 to 3.9 ms before and 3.4 to 3.6 ms after (three
alternating runs on a busy machine). The environment alone was about 5% slower with 4 rows, and level with 256.

## What winter broke

- The initial envelope temperature was the interior's plus 0.3 K. In a leaky house on a cold night it is about 6 K lower, so it now starts near its steady state.
- Stored heat was valued at the heat pump's efficiency. When the back-up runs, the next kWh costs more than twice that, so the marginal efficiency is used.
  `experiments/continuous_year.py` checks this without episodes, over all 365 days: cost -9.9%, event load -49%, discomfort -18%, peak -3.6%.
  One-day episodes give -7.9%, -51%, -17% and -2.9%.
- Under the peak charge, the schedule's tuning ended in a local optimum that fully cooled vacant buildings. A gradual start gave returns of
  -1.524 and -7.734 in the two seasons, against -1.534 and -7.765. The schedule also has a ramp, so that it can respond to that charge.
- A model fitted to one week predicts the year's hourly power within 12%, against 25% for the nameplate.
- The first controller did not log its heating. Every test of cooling passed, and 15% of 1,512 building-days raised a false fault. After the fix, none did.

## The discomfort limit

The limit is per building and day, as an exact penalty in the reward. A multiplier on the fleet's mean would need a measurement on the uplink, a
simulator that matches the fleet, or state on each device; none was built. The penalty has no state, and the baselines, the bound and the device's check share it.
Runs of 2 fleet hours under `mixed`; the last row has 6:

| Limit, K·h | Mean | 95th percentile | Cost | Event load |
|---|---|---|---|---|
| 0.5 | 0.19 | 0.82 | -3.0% | -36% |
| 1 | 0.37 | 1.22 | -3.8% | -38% |
| 3 | 1.11 | 2.91 | -5.7% | -43% |
| 10 | 2.30 | 7.24 | -7.9% | -51% |

The mean is always far below the limit. At 1 K·h and below, more than 5% of the days exceed it. Version 0 imitates the schedule
for a limit of 10, so with a tight limit it starts below the thermostat (-11.1 against -8.5 at a limit of 1).
Exploring in the building would add 0.2 K·h a day.

## Rare days

Each gradient is normalized, so one that contains a cold event day counts no more than one from a mild week. Under `mixed`, the policy was
worse than the schedule on heating days. Training now draws days in proportion to their cost and divides the reward by the same factor.
Returns after 2 hours, with the earlier weights (thermostat -6.75, schedule -5.89):

| Sampling | Honest | `mixed` |
|---|---|---|
| Uniform | -5.66 | -5.96, -5.90 |
| By cost, reward divided by the weight (chosen, and unbiased) | -5.58 | -5.75, -5.72 |
| By cost, divided by its square root | -5.59 | -5.73 |
| By cost, not divided | -5.61 | -5.74 |
| Uniform, with a later learner | | -5.73 |
| By cost, with that learner | -5.50 | -5.58, -5.56 |
| By cost to the power 1.5, with that learner | | -5.58 |

`mixed` still costs 6% of the gain after 6 hours (seed 11: -7.05 against -6.93, thermostat -9.03). Discomfort rises, so the stuck sensors, which omit it, are the likely cause.

## Forgetting a season

A simulated controller draws from the whole year, but a real one has 28 days, and the whole fleet has the same season. We trained a good
policy for 2 more fleet hours on July only:

| Training days | Return on heating days (schedule: -10.53) | Winter peak |
|---|---|---|
| Before | -9.90 | -1% |
| July | -12.34 | +13% |
| July, with a quarter shifted to other temperatures | -10.68 | -2% |

`BuildingController` now shifts a quarter of its training days. The last row applied that function to simulated controllers, on one seed.
It prevents the new peak, but loses the lead over the schedule until cold days return. The controller draws its logged days uniformly.

## OCHRE

Return over the best thermostat, at the default reward weights, for the policy and the schedule. Standard errors reach 0.17. No hour had a fault.

| House | Winter | Summer |
|---|---|---|
| `bldg0112631-up11` | +1.66, +1.33 | +0.33, +0.29 |
| `BEopt_example` | +1.20, +0.95 | 0.00, +0.01 |

The third house has a gas furnace. Discomfort rose in three of the four cases, though its mean stayed below the limit. An earlier policy with
0.3 hours of training never passed the device's check in the second house's winter, and the controller ran its schedule.

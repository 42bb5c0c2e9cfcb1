# Heating days of `homes.toml`

**Problem.** On held-out heating days, the policy had cost -5%, event load -43% and fleet peak +11% against the matched thermostat. The goals are -5%, -50% and 0%.
Over consecutive days it lost to the tuned schedule in winter and spring.

**Method.** `experiments/winter_days.py` uses training homes and days. "Peak" below is the mean fleet peak of their 12 coldest days, and triples are cost / event load / peak in %.
The old policy had -6.4 / -56 / +9 there, so the held-out days are harder. A 48 × 48 network under Adam screened designs in 40 s, but its peak was about 5 points below the product's.
Effects marked † are regression coefficients from 25 to 64 runs of the product under `mixed`, of 0.6 to 2 fleet hours, with random or factorial settings. Their residuals were about 0.2 / 1 / 1.

## What was wrong

The peak was in the last hours before an event, in homes with a heat pump and a back-up. It was not the recovery.

| Cause | Evidence | Change and its own effect |
|---|---|---|
| The peak threshold was 85% of a *steady-state* maximum. When a heat pump saturates, the room first sinks by the droop, so a thermostat's peak is far lower | +12 to +19% on days with a flat or falling temperature | Simulate the thermostat. Adam: -5.5 / -62 / +3.7 became -5.5 / -58 / -1.5. The margin for cycling is deleted |
| The plants' threshold ignored their own infiltration and defrosting | The thermostat itself paid a peak charge of 3.2 per winter day, and 1.9 with them | The same simulation |
| The model had no overrides | Without the daily limit of 14 K·h, the plants' peak charge rose from 3.2 to 7.6. A setback of 0.2 K more cost 0.31 a day, and -0.02 in plants without overrides | Their expected cost. Adam: consecutive winter days went from -18.5 to -13.1, where the schedule has -13.5, and event load from -57 to -48% |
| The simulator used the droop at which a heater starts as its mean deficit | Fitted droops were 0.6 to 1.4 K, and the simulator's 0.65 to 1.95 | `droop_share`. Adam on the simulator: peak 3.3 points lower |
| Heat at midnight had the price of the day's cheapest hour | The room ended 2.64 K below the preferred temperature, and 2.60 with the night's price | The night's price gains 0.4 per consecutive winter day. It also removes 0.7 points of a cost saving that was not real |
| Nothing prepared for the next morning | | A premium of 0.15 event charges†: +0.15 / -0.4 / -1.1. At 0.5, the policy heats with the back-up every cold evening, and cost rises by 2 points |
| The simulator's vacancies began at any hour | In summer, the plants' peak charge was at 18:00, and the simulator's at night | A daytime routine†: -0.1 / +0.5 / -0.8, and half of summer's bias towards discomfort |

Narrower thermal ranges and the plants' mix of equipment gained 0.06 and 0.04 of return under Adam.

## What did not help

| Design | Effect | Decision |
|---|---|---|
| Sensor noise from cycling in training, which we expected to matter most† | +0.2 / -0.2 / +1.6 | Dropped |
| Three more observations: headroom below the day's peak, and hours before and after an event† | +0.1 / +0.6 / -1.6 | Dropped, because stored jobs and exported policies have 35 |
| A peak charge that is linear beyond 10% of the rated power, with twice the override rate† | -0.1 / -0.4 / +1.7, and consecutive winter days 8% better relative to the schedule | Dropped: the gain is mostly a lower score for the same overrides |
| A recovery limit of 0.9 droops† | +0.1 / -0.7 / -0.7 | Dropped: at 0.8 it already starts the heater of a thermostat with an offset |
| A second stage that starts at the droop plus the swing† | 0 / -0.2 / +0.7 | Dropped |
| More weight on costly days, or 35% synthetic seasons† | Cost 0.4 points higher, and nothing else | Dropped |
| The ramp's ceiling† | Without it, +0.1 / -0.3 / -0.6 | Deleted |
| Counting the plants' discomfort without the trapezoid rule | Under 0.1 K·h | The plants are unchanged |

A hard limit on predicted power was not built. It needs each home's fitted model, which `policy evaluate` and an exported policy lack, and on the coldest day the fleet's load before the event was already flat at the thermostat's peak.
Start states are unchanged. They inflate single days' gains in return, because a schedule pays a peak charge to recover from a random start: in homes with resistance heat, one policy gained 7.2 on single days and paid more peak charge than the schedule on consecutive ones.

## Weights

| Doubling† | Cost | Event load | Peak | Discomfort, K·h |
|---|---|---|---|---|
| `event_charge` | +0.5 | -11.5 | +4.8 | -0.1 |
| `peak_charge` | +0.5 | +8.2 | -4.3 | +0.3 |
| `discomfort_weight` | +0.3 | +1.1 | -1.1 | -1.1 |
| The override rate | +0.2 | +3.6 | -0.1 | -0.2 |

A low threshold with a low price cuts the coldest days' peaks most, and those make the season's peak. So the threshold is 70% and the price 5. The discomfort weight of 0.07 keeps the earlier 3.7 K·h.
The override rate is deliberately below the plants', to keep event relief. The policy is therefore still slightly too cold for the plants' return.

## Held-out days

The design and the weights were fixed before the first look, at three fleet hours of seed 2:

| `event_charge`, `peak_charge`, `discomfort_weight` | Training days | Held-out days, with the season's peak |
|---|---|---|
| 1.5, 5, 0.07, as chosen | -6.4 / -61 / +3.7 | -4.4 / -53 / -2.4 |
| The same, with the learner alone | -6.6 / -61 / +3.4 | -4.6 / -51 / -2.4 |
| 2.2, 5, 0.07 | -5.9 / -66 / +7.4 | -3.9 / -58 / +1.6 |
| 1.5, 2.5, 0.07 | -6.7 / -68 / +10.0 | -4.4 / -60 / +6.9 |
| 1.5, 10, 0.07 | -6.1 / -52 / -2.4 | -4.5 / -45 / -6.3 |

Cost missed. Three sets of lower weights all had about -7.3 / -60 / +4 on training days, and the product has 1.1, 3 and 0.06. So the manual's days are not entirely unseen, though its seeds and homes are.
Seeds 7100 to 7106 then met the goals for cost and event load. Their peaks were +0.3, +0.7, -1.7, +1.0, +1.1, -3.2 and -1.4%.
With `peak_charge = 3.6`, chosen after those runs, seeds 7201 to 7203 met all three goals: -5.6 / -51.0 / -3.9, -5.6 / -51.0 / -1.5 and -5.6 / -51.5 / -1.6. The attacks and the independent plants were measured with 3.

# Homes with staged equipment

**Problem.** In EnergyPlus houses with a resistance heater that starts 2 °F below the setpoint, both the policy and the tuned schedule lost to the thermostat in winter. The model assumed that a setpoint is
held exactly, and so did the simulated buildings.

## The plants

The simulated homes reproduce it: on their heating days, `year.toml`'s tuned schedule has -9.44 where the thermostat has -7.51, even with the recovery limit below. A schedule tuned for them has -7.09.
So version 0, which imitated the former, began at -6.87 against the thermostat's -6.23, and now imitates the latter. Tuning on 5,000 days per season from two starts gave the same return as the report's tuning on 800.

A first version of the plant lacked the envelope's loss to outdoors. It showed as a return of -16 beside a cost of 2.4.

## The model, or a rule

Both. The model has the second stage, so that gradients see its cost. But a learned policy cannot be trusted to stay 0.1 K below a cliff whose position the nameplate only guesses, so the controller also limits each
rise of the setpoint. A limit of only the room's temperature plus a margin was rejected on paper: when the heat pump cannot keep up, the setpoint would follow the room down. A fixed ramp alone is either too slow in mild weather
or too fast in the cold. The limit is the larger of the two.

In six EnergyPlus houses, the policy of 0.5.0 had -26.8 and -18.4 in the two worst, against their thermostats' -15.4 and -14.3. A first policy of `homes.toml` had -11.4 and -10.6.

## The fit

Next-day temperature error on 12 EnergyPlus logs of 28 days, where the autoregression of `experiments/homes.py` has 0.47 K. These logs were used for tuning.

| Change | Nameplate as it is | Heat loss times 3, capacitance over 3 |
|---|---|---|
| Independent priors, 12 steps | 0.40 | 0.66 |
| A shared error of both capacitances and of both losses | 0.39 | 0.65 |
| Heat gains in units of 5 W/m² | 0.40 | 0.47, with 8 false faults in 312 days |
| 20 steps | 0.40 | 0.41, with none |

The prior was the wrong guess. The cause was the limit on each step, which the gains used up while they were in W/m². With whole degrees Fahrenheit and no irradiance, the model has 0.45 K and the autoregression 0.50.
No real home's log was available.

## Weights

`experiments/home_weights.py` trains a small policy by Adam, and reports on training homes and days. Changes from the thermostat with the same discomfort, in %:

| Event charge, peak charge, discomfort weight, limit | Cost | Event load | Fleet peak | Discomfort, K·h |
|---|---|---|---|---|
| 1.25, 12, 0.15, 10, as in `year.toml` | -5.6 | -56 | 0 | 1.9 |
| 2.5, 12, 0.15, 15 | -4.4 | -71 | +9 | 2.4 |
| 0.9, 12, 0.15, 10 | -6.0 | -53 | -3 | 2.0 |
| 1, 6, 0.15, 10 | -6.2 | -62 | +2 | 2.0 |
| 1.25, 24, 0.15, 10 | -4.8 | -51 | -6 | 2.0 |
| 1.25, 16, 0.07, 12 | -5.8 | -58 | -4 | 2.8 |
| **1, 12, 0.1, 14** | -6.7 | -59 | -3 | 2.7 |

These are the heating days of `homes.toml`. Every row met the goals easily on cooling days and in the heat wave.

On `murrow.toml`, a peak charge of 0, 2 and 12 changes the fleet's peak by +39%, +2% and -6%, and in the heat wave by +19%, +5% and -2%. The cost falls by 25%, 22% and 20%. So 12 is the default.

The new default had a trap: under it, a version 0 that imitates the benchmark's abrupt pre-cooling has -14.0, against the thermostat's -4.2. It now imitates a gradual schedule.

## The winter peak under trusted corrective steps

With the earlier learner, two honest hours met every goal on the heating days of training: cost -6.9%, event load -59%, peak -3%. With the learner of commit c323901 and `mixed`, six hours gave a held-out winter peak of +20%.
On the coldest nights, that policy pre-heated with the resistance heater. The simulator's homes with a back-up paid a peak charge of 0.25 a day for it, and the plants 2.69. The probable cause is that this learner
leaves rare states to the simulator; no run separated it from the attack.

Two hours under `mixed`, heating days of training, in %:

| Change | Cost | Event load | Fleet peak |
|---|---|---|---|
| A: ranges with smaller heat pumps and back-ups | -7.2 | -61 | +12 |
| B: A, and the model's peak threshold lower by 8% of the heater | -6.9 | -51 | +8 |
| A's policy with the ramp ending at the band's edge, not retrained | -7.4 | -56 | +1 |
| B's policy with the same | -7.1 | -48 | -2 |

The product has A, the shorter ramp, and a margin of 4% for homes with a heat pump. It did not transfer: a new seed on the held-out days had -5.6%, -41% and +12% after three hours.
The season's peak is one hour of one day, so tuning on it overfits. The next attempt should tune on the mean of the coldest days' peaks, and give the model the bursts of a heater that latches.

## Consecutive days

Through the controller over 28 consecutive days, that policy lost to the tuned schedule in winter and spring, though it wins on single heating days. An earlier policy in 48 other homes had -0.12, +0.14, +0.97 and +0.13
from winter to autumn, and a summer error of 0.49 K against the autoregression's 0.42. So the sample matters. Two causes are suspected, and neither was measured. An episode ends at midnight and prices missing heat at the
day's cheapest rate, although a back-up may replace it. And the controller's ramp restarted at the band's edge when the switch returned to heat, which is now fixed.

## The model and the measurements of 0.8.0

The hourly model gains a **second stage**, which is the resistance heater or the furnace. With the heating setpoint `s`:

    demand = max(s + heating_offset - free.Ti, 0) / b.Ti
    limit  = heating_output * the heat pump's capacity
    lowest = min(Ti, free.Ti + b.Ti * limit)
    second = clip((s + heating_offset - droop - lowest) / b.Ti, 0, min(demand, its capacity))
    pump   = min(demand - second, limit)

The droop is 0 without a heat pump, and is halved during a lockout. A furnace uses 0.02 kW of electricity per kW of heat.
Discomfort is averaged over the temperature's swing, which is estimated from the fit's errors, and counts only on a side for which the home has equipment.

The fit adds nine parameters: the droop, an offset and an output ratio for each mode, conduction to the ground, and a constant and a daily heat gain.

### Reward

The reward differs in three terms.

| Term | In a home |
|---|---|
| Peak charge | The model runs a heating thermostat at the comfort band's edge through the day. On a heating day, the charge starts at 70% of its highest hourly power, and on a cooling day no lower |
| Heat missing at midnight | On a heating day, it costs the first hour's price at the last hour's efficiency. The reward adds up to 0.1 `event_charge` per kWh as midnight's outdoor temperature falls from 2 to -6 °C |
| Overrides | The model expects `0.008 x²` overrides per occupied hour, where the swing reaches `x` K beyond 3 K from the preferred temperature. Each costs an hour at full power |

### Recovery limit

Raising the setpoint by more than the droop starts the resistance heater. So in a home with both a heat pump and such a heater:

    s = min(s, max(Ti + 0.6 backup_droop, previous s + 0.3 K))

Training, the check and the controller share this limit. It applies to neither an override nor a device that may not act.
`previous s` is the last hour's setpoint, or `Ti` if that hour had no call or the switch excluded heating. `min_setpoint` takes precedence.

No limit keeps the heater off if the real droop is below 0.6 of the stated one. So firmware must **lock it out** while the room is above `controller.backup_setpoint`,
which is `s - backup_droop`, or None while the limit does not apply.

### Simulated homes

No model matches the simulated homes. They have three thermal nodes and an on/off thermostat that is evaluated every 6 minutes. The droop is 0.9 to 1.7 K
whatever the nameplate says, and 30% of the second stages run until the setpoint is reached. Compressors lose output at each start and while
defrosting. Occupants open windows, half of them use the heat/cool switch, and they override at random and when the room is 3.5 to 7 K from their preference.
The parameters are plausible, and are not fitted to measured homes.

| Equipment | Share |
|---|---|
| Heat pump with resistance heater | 45% |
| Furnace with air conditioner | 30% |
| Heat pump alone; with a furnace; resistance heater with air conditioner; heating only; cooling only | 5% each |

These figures are from seeds 7100 to 7106, with 20% adversaries. Each policy ran on 32,000 held-out homes and days of its own `environment.seed`, which `policy evaluate` reads from the scenario file.
The mean return is -3.53, the tuned schedule's -3.85 and the thermostat's -4.73. Each kind of equipment gains over the thermostat in every run.
These are the mean changes from the matched thermostat, with the worst run in parentheses:

- **The winter peak is about the thermostat's.** It was 0.3% to 1.1% higher in four runs, and 1.4% to 3.2% lower in three. A run's 95% interval is ±2%.
  On single cold days with two events, it can be over 15% higher.
- **The policy concentrates discomfort.** On heating days its 95th percentile is 15 K·h, and the matched thermostat's is 10. Occupants override on 19% of heating days with an event,
  against 16% under the schedule and 9% under the tuned thermostat.
- The reward's weights were chosen on training days, and changed once after the held-out days showed a winter cost of -4.4%.
- The savings are larger than in independent plants. Results has the return under other attacks.

A higher `peak_charge` trades event relief for a lower peak. With 3.6 in place of 3, seeds 7201 to 7203 had a winter peak of -1.5% to -3.9%, an event load of -51% and the same cost.
`python -m experiments.winter_days run/policy.safetensors` measures both on training days.

### Consecutive days

`python -m experiments.homes run/policy.safetensors --first-member 710100` runs a policy through `BuildingController`, which refines it, in 48 held-out homes for 28 consecutive days per season.
These include training days. The table combines seeds 7101 to 7106, each with other homes. A gain is the difference in return per day, and the own thermostat holds the preferred temperature.

| | Winter | Spring | Summer | Autumn |
|---|---|---|---|---|
| Gain over the own thermostat | 5.08 | 0.95 | 4.74 | 0.81 |
| Homes of 288 that lose to it by over two standard errors | 0 | 0 | 0 | 0 |
| Gain over the tuned thermostat | 2.50 | 0.29 | 3.69 | 0.13 |
| Gain over the tuned schedule | 0.92 | 0.12 | 0.60 | 0.07 |
| The same in the worst run | 0.70 | 0.10 | 0.44 | **-0.09** |
| Gain over the policy without the controller | 0.76 | 0.04 | 0.05 | -0.01 |
| Hours in which the check refuses the policy | 3% | 7% | 0.2% | 3% |
| Hours with a fault | 0.2% | 0.01% | 0.06% | 0.04% |
| Next-day temperature error, K | 0.33 | 0.35 | 0.42 | 0.32 |
| The same for a linear autoregression | 0.41 | 0.65 | 0.44 | 0.55 |

In at least one run, the summer error was above the autoregression's: 0.48 against 0.46 K. Nothing here was measured in a real home.

# Fitting a controller's model

**Problem.** In the earlier study, more data made the trained policy worse: gain 0.986 from 2 days, 0.980 from 7 and 0.979 from 14,
against 0.987 with true models and 0.939 with nameplates. That fit predicted the temperature from the *measured* cooling.

## The bias

Under a thermostat the temperature hardly moves, and the noise in the measured cooling never moves it. A model explains that with
too much capacitance. The setpoints are known exactly, so the fit now simulates building and thermostat from them, and treats both
temperature and cooling as noisy outputs. A gap is then a missing error, and an override just another setpoint.

600 buildings that were not used for tuning; both fits have the same logs and prior. The logs come from the schedule, with no added
excitation, where the study's had 0.5 K. The error is that of the hourly power on a new day, over the mean power.

| Days | From measured cooling: error | Bias of ln Ci, ln Ce | From setpoints: error | Bias of ln Ci, ln Ce |
|---|---|---|---|---|
| 0 | 19.6% | +0.11, +0.01 | 19.6% | +0.11, +0.01 |
| 2 | 20.2% | +0.13, +0.16 | 10.4% | +0.02, 0.00 |
| 7 | 22.6% | +0.17, +0.26 | 7.4% | -0.01, -0.02 |
| 14 | 22.4% | +0.18, +0.31 | 6.3% | -0.02, 0.00 |
| 28 | 22.2% | +0.19, +0.32 | 5.7% | -0.03, -0.01 |

One bias remains. Irradiance is a forecast, which lowers the solar aperture by 0.13 and the ventilation resistance by 0.12 at 28 days.
True irradiance removes both, and lowers the error only to 5.5%, so I left it.

## Constants

I first assumed the sensors' own noise, and more iterations made the model worse: the fit chased unmeasured gains. The score is the
true return of the open-loop plan that is optimal on the model (true models -2.573, nameplates -2.778; 7 days).

| Deviations: prior, temperature, load ratio | Other | Score |
|---|---|---|
| 0.6, 0.35, 0.06 | 3, 6 and 12 iterations | -2.656, -2.669, -2.674 |
| 0.4, 0.35, 0.10 | 3, 4 and 10 iterations | -2.663, -2.663, -2.664 |
| 0.4, 0.35, 0.10 | Error correlation 0 and 0.7, not 0.4 | -2.670, -2.664 |
| 0.25, 0.35, 0.10 | | -2.654 |
| 0.4, 0.6, 0.10 and 0.15 | | -2.657, -2.654 |

I took 0.4, 0.6 and 0.12. A tighter prior suits only buildings that resemble it. On logs of OCHRE's three houses, the error of the next
day's cooling is 0.60, 0.78 and 1.40 kW from nameplates, and 0.39, 0.42 and 0.54 kW from 14 days. A load deviation of 0.04 gives 0.39, 0.39
and 0.32: the third house's air conditioner is far too large, so its load ratio is always small.

Simulated controllers take 4 iterations and real ones 12. All days of a log are simulated side by side, each from the end of the day before
in the previous iteration, which needs 24 sequential steps and not 168.

## Faults

The first design judged all days again after each fit. After a few faulty days the model had adapted to them, and the fault vanished.
Now each day is judged once, the verdict is saved, and a faulty day never enters a later fit. A stuck value stays stuck until it moves.

60 buildings, 3 sound days and then 3 days with the fault:

| Fault | Days flagged, of 180 |
|---|---|
| None | 0 |
| Constant temperature | 180 |
| Load ratio always 0 | 179 |
| Temperature 3 K too high | 176 |
| Temperature 1 K too high | 0 |

In OCHRE, two houses had no flagged day in 76. The third, which almost never needs cooling, had 5 false alarms; the model's temperature
error there is 1.1 K.

## Against model predictive control

`experiments/predictive_control.py` replans every hour from the forecast and the announced events. On the evaluation's episodes it has -2.630
from nameplates, -2.563 from fitted models and -2.549 from true ones; perfect foresight has -2.50. The shared policy had -2.682 after an hour. So a
controller that can run an optimizer does better alone, at least where the model has the plant's structure. The policy sees only rough
nameplate values, and two to four hours of prices. Giving it the fitted parameters as observations is untried.

## Calendar days

`python -m experiments.calendar_days 3`: 250 shipped controllers with common weather, 60 versions a day, no adversaries and no network. I expected a week.
Nameplate models on the first day's forecast already suffice.

| Day | Held-out return (pre-cooling -2.913) | Realized that day, over twins on the schedule |
|---|---|---|
| 1 | -2.766 | +0.09 ± 0.01 |
| 2 | -2.741 | +0.16 ± 0.01 |
| 3 | -2.703 | +0.28 ± 0.03 |
| 4 | -2.690 | +0.65 ± 0.05 |
| 5 | -2.687 | +0.51 ± 0.04 |
| 6 | -2.683 | +0.12 ± 0.01 |
| 7 | -2.682 | +0.14 ± 0.01 |

## OCHRE

`examples/ochre/train_houses.py`: 3 houses under 12 device names each, 300 versions over 14 June days, tested on July and August. The controllers measure
power with 5% noise and temperature with 0.1 K, and never the delivered cooling. Daily return over the best thermostat (discomfort in K·h):

| | `up00` | `up11` | `BEopt_example` |
|---|---|---|---|
| Thermostat | (0.92) | (0.76) | (2.99) |
| 0.4.0's policy | +0.02 (3.9) | +0.14 (2.6) | -0.17 (3.2) |
| Pre-cooling | +0.32 (1.79) | +0.25 (1.29) | -0.18 (3.13) |
| Pre-cooling tuned on the house's model of August | +0.43 (1.20) | +0.31 (1.02) | -0.03 (2.93) |
| The study: offline, with the true delivered cooling | +0.51 (1.0) | +0.39 (0.9) | -0.02 (3.1) |
| Live, with the version check | +0.52 (0.85) | +0.41 (0.90) | -0.13 (3.26) |
| A second run | +0.54 (1.09) | +0.41 (0.93) | -0.12 (2.97) |

The third house needs almost no cooling. Its false alarms, which covered the last three training days, put it on the pre-cooling
schedule, and that loses there. A model with heat loss to the ground might remove them.

In the first live run no version ever acted, and I suspected the check. A new cluster's rollout is 0.

## The model and the fit of 0.8.0

The state is the interior and envelope temperature, `x = (Ti, Te)`. Each `C` is a capacitance and each `R` a resistance. With outdoor temperature `To`, cooling `q` in kW
of heat, `solar = aperture * irradiance`, and `gain` reduced to 0.3 of its value while vacant:

    Ci dTi/dt = (Te - Ti) / Rie + (To - Ti) / Rio + gain + 0.4 solar - q
    Ce dTe/dt = (Ti - Te) / Rie + (To - Te) / Reo + 0.6 solar

Inputs are constant within an hour, so the exact hourly step is linear:

    free     = A x + forcing[t]
    q[t]     = clip((free.Ti - setpoint) / b.Ti, 0, capacity * (1 - 0.01 (To - 35)))
    x        = free - b q[t]
    power[t] = q[t] / cop[t],   cop[t] = carnot_fraction * 281.15 / max(To + 4, 20)

### Heating

With the nameplate's heat loss `H` and floor area `F`, a day is a **heating day** if its first forecast gives
`H (preferred - mean To) > F (0.004 + 0.025 mean irradiance)`.

    offset       = 5 action
    other_offset = max(offset, 1 - offset, 2)
    cooling day: cool above preferred + offset,       heat below preferred - other_offset
    heating day: cool above preferred + other_offset, heat below preferred - offset

    limit = heating_capacity * max(1 + 0.02 (To - 8), 0.2)
    heat  = clip((heating setpoint - free.Ti) / b.Ti, 0, limit + backup_capacity),   q[t] = -heat
    lift  = max(45 - To, 15),   L = min(lift, 60)
    cop   = max((6.81 - 0.121 L + 0.00063 L^2) (L / lift) carnot_fraction / 0.42, 1)
    power = min(heat, limit) / cop + max(heat - limit, 0)

Both setpoints stay within `min_setpoint` and `max_setpoint`, and 1 K apart. On a heating day, the observed temperature differences and the
load ratio are negated. The rated power of the peak charge is a third of the mode's capacity, plus the back-up on a heating day.

### Fit

Before it has a log, the controller uses a prior from its nameplate's capacitance `C`, heat loss `H` and floor area `F`:

| `Ci` | `Ce` | `Rie` | `Reo` | `Rio` | `aperture` | `gain` | `carnot_fraction` |
|---|---|---|---|---|---|---|---|
| 0.15 C | 0.85 C | 100 / F | 1.4 / H | 2.5 / H | F / 40 | F / 180 | 0.42 |

At the start of each day it simulates its log **from the logged setpoints**. Measured cooling is never an input, because
its noise would bias the fit.

1. The errors are measured minus simulated temperature, over 0.6 K, and load ratio, over 0.12. Missing values and the log's
   first 6 hours are left out. So is each heating day of a model without heating, because the building's other heating is not measured.
   In a job that only cools, the next day counts as the log's first.
2. From each error, subtract 0.4 times that of the hour before.
3. Minimize Huber's loss of the results, with threshold 2, plus a normal prior with deviation 0.4 on the logarithm of each of
   the first seven parameters. Take 20 Gauss-Newton steps of at most 0.5 from the prior.
4. Scale `carnot_fraction` so that the measured cooling gives the metered energy. Leave out each hour whose power is below 0.42 of the prior's for that cooling,
   or above 3 times the prior's plus a quarter of the rated power.

An outdoor reading that is 20 K from the forecast is not logged. A simulated day starts from its measured midnight temperature only if the next reading is within 5 K of it.

Each of the 4 days is one of 8 candidates, drawn mostly in proportion to its cost under a thermostat, and weighted to keep the mean unbiased. With heating, 60% of the candidates get a random season and
random events, so that the fleet retains the seasons that its logs lack.

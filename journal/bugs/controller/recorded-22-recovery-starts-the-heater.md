# recorded-22: The recovery limit does not always keep the resistance heater off (an assumption)

Found by the project's earlier work, as two simulator homes that the recovery test left out. The average winter day's peak also rises in the independent plants.

**Cause.** The limit is 0.6 of the nameplate's droop, but the heater starts at the real droop less the thermostat's offset. The learner's simulator draws both
widely. Without the test's filter on them, 23 of its 61 homes start the heater, and not two.

**Failed attempt.** Tighter constants, in the same 61 homes and hour:

| Share of the droop | Minimum rise, K per hour | Homes that start the heater |
|---|---|---|
| 0.6 | 0.3 | 23 |
| 0.4 | 0.3 | 10 |
| 0.2 | 0.3 | 6 |
| 0.2 | 0.1 | 6 |
| 0 | 0 | 0 |

Only the last row stops all of them, and it never recovers.

**Failed attempt with the fitted droop.** With each model's true droop and offset, none of the 61 homes starts the heater. A device has only its fit, so the controller was limited by
a share of the fitted droop less the offset. It ran a policy of one fleet hour for 21 January days, in 16 held-out plants whose real droop was cut to 0.4 to 0.77 K:

| Share of the fit | Minimum rise, K per hour | Rises that start the heater | Back-up, kWh a day | Event load, kW | Return |
|---|---|---|---|---|---|
| Nameplate only | 0.3 | 492 of 2,289 | 15.7 | 1.22 | -11.57 |
| 1 | 0.3 | 466 of 2,385 | 15.2 | 1.23 | -11.61 |
| 0.6 | 0.3 | 446 of 2,620 | 14.6 | 1.18 | -11.34 |
| 0.3 | 0.1 | 87 of 1,620 | 13.0 | 1.42 | -12.11 |

The fit was within 0.3 K of the truth, but these thermostats' hysteresis of 0.2 to 0.55 K is nearly their droop. The last row avoids most starts, and loses more than it saves.
With the plants' usual droop, a share of 0.6 left 148 of 150 starts in January and December, and lost 0.03 of return. No row was kept.

**`peak_charge = 3.6`,** given only to these 16 devices with their usual droop, lowered the mean of the ten highest hours by 3.6% and 3.8% in the two months. The highest hour changed by +0.6% and -5.5%,
and 147 of 150 starts remained. No policy was trained with it, and the scenario is unchanged.

**Settled** by a [lockout](../../decisions/resistance-heater-lockout.md). Firmware that cannot apply it sets only the setpoint, and any rise above the room's temperature exceeds some droop.
So only a controller that never recovers is right for every droop, and docs/controller.md states the assumption.

**Test.** `test_lockout_covers_a_limited_recovery_whatever_the_real_droop` in tests/envs/test_homes.py has the homes of the former expected failure. No test shows the peaks.

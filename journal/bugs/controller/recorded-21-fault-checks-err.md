# recorded-21: The fault checks err both ways (open)

Found by the project's earlier work. Three hard Chicago houses had false faults on 12 of 84 days. A sensor offset of 1 K is never found, and `Actor` missed
gradual harm, and misses an actuator that is stuck at the band's edge. It also forgets its check at a restart.

**Cause.** The thresholds must tolerate the errors of a healthy building's model. A home's fit takes a constant offset as the thermostat's own. `ReturnCheck`
compares with a moving mean, which follows a slow decline.

**What changed.** Three causes of false faults are fixed: [controller-7](controller-7-stuck-actuator-never-clears.md),
[controller-8](controller-8-implausible-day-stays-in-fit.md) and [controller-10](controller-10-separate-heating-causes-fault.md). The Chicago houses were not run again.

**Failed attempt.** One guess was that an undersized heat pump, which runs all day, is reported as stuck. A two-node house with 3 or 4 kW and a nameplate
of 8 kW had no fault in 32 cold days, so nothing was changed for it.

**Gradual harm is fixed,** in `Actor` and in C. We had guessed that it needs regular trials. It needs only a limit that does not follow the decline: the highest value so far of the
moving mean less three standard deviations. A mean below it starts a trial. With returns that fall from -1 to -10 in 100 to 1,500 episodes, and noise of 0.3, the old check never refused, and the new one does.

Buildings gain little, because their seasons already start trials. In 100 held-out buildings of `year.toml` over 730 days, with the tuned schedule drifting to a constant action over a year:

| | Gain kept without a drift | Harm left of a drift to 1 | To -0.6 |
|---|---|---|---|
| Before | 0.960 | 0.178 | 0.149 |
| After | 0.957 | 0.164 | 0.149 |

**Failed attempt at the offset.** The limit on a contradicted temperature was lowered from 1.8 to 0.9 K, after three healthy days in the same mode. In 20 buildings over 10 days:

| Error of the reading | Buildings with a fault | Days with a fault, of 200 |
|---|---|---|
| None, or a uniform swing of ±1 K | 0 | 0 |
| +1 K from day 5 | 20 | 88 |
| -1 K from day 5 | 19 | 61 |
| 0.5 K and that swing, as from a healthy thermostat that cycles widely | 12 | 19 |

It finds the offset, but the last row had no fault before, and each fault stops the policy for a day. It also cannot see an offset of the sensor that the thermostat itself uses,
which is the one that occupants feel. It was not kept.

**Failed attempt with the offset's change.** A day's median of the reading less the setpoint, in at least 6 hours of part load, was compared with that of up to 7 earlier days in the same mode.
The rule was evaluated on the logs of 12 days of the real controller, with the offset added to one day at a time. The table has the days on which the change exceeded 0.7 K.

| Plants | Healthy | +1 K | -1 K |
|---|---|---|---|
| 12 buildings | 0 of 96 | 96 | 96 |
| 20 homes in January | 2 of 160 | 101 | 98 |
| 20 homes in July | 0 of 160 | 60 | 61 |

A limit of 0.5 K gave 4 false faults instead of 2. The rule works in buildings whose thermostat is ideal, but two healthy homes would stop the policy within 8 days,
and 9 of 40 never showed the offset. Like the first attempt, it cannot see an offset of the thermostat's own sensor. It was not kept. Two consecutive days were not tried.

**Tests.** `test_gradual_harm_is_refused` in tests/agent/test_return_check.py. `test_sensor_offset_of_one_kelvin_is_reported` in tests/known_issues/test_controller.py is expected to fail.

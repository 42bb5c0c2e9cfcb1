# A control loop that cannot fail

**Problem.** One NaN in a forecast, or a day with 23 prices, raised from `choose_setpoint`. A feed is shared, so every controller would stop at once. One call dated 1970 emptied the log,
an override of 26 °C in July started the heater, and the control group ran the product's own pre-cooling.

**Design.** Inputs are converted once, and anything invalid becomes NaN. Everything that needs a forecast, a clock, a file or a model runs inside one guard. The override and the occupant's own setpoints
are computed outside it, by `SetpointRules`, which needs none of these.

- **Gaps are filled, and still reported.** Falling back on one missing value would take a whole fleet out of an event together.
- **The log is ordered by recording, not by date.** Refusing implausible dates was rejected: a clock that starts in 1970 ticks as regularly as a right one, and a device may really be off for months.
  Now a wrong date costs one of 28 slots for each day that it lasts.
- **An override moves one setpoint.** Choosing its mode from the outdoor temperature was rejected, because a 9 °C summer night would turn a held 26 °C into heating.
  It keeps the mode of the day on which it began.
- **The opposite setpoint follows the room.** Leaving it at the band's edge is not enough: a house that was pre-cooled to 21 °C would still heat to 22 °C.

The heating curve beyond its published lift now falls as the Carnot limit does. The thermostat's return on `year.toml` is -8.37581 before and after.

## The modes, overrides and faults of 0.8.0

So a device outside the rollout, revoked or without a policy takes no part in demand response, unless you pass a `schedule`. No change of setpoints starts the opposite
equipment: after pre-cooling, the heating setpoint rises only as the building warms. `min_setpoint` and `max_setpoint` limit everything but an override.
These limits take precedence: if an override ends with the room beyond one of them, the equipment brings the room back to that limit, and no further.

While `switch` is `"heat"` or `"cool"`, it selects the mode. Otherwise the first available source decides:

1. The day's first complete forecast, even if prices, events or occupancy are missing. Without a valid date, the call's own forecast counts.
2. The last forecast, for 24 hours.
3. The mean outdoor temperature of the last 24 hours, in the forecast's formula. With fewer than 18 readings, a mean below 15 °C selects heating.
4. The equipment that ran last, or at first the indoor temperature: heating if it is below the preferred one.

If the forecast and the outdoor sensor are 20 K apart, neither counts.
A missing irradiance counts as a mean of 0.16 kW/m². The controller discards its earlier forecast and readings after a gap of over 28 days. Without a valid date,
it does so if the outdoor temperature is over 8 K from both the last reading and the previous day's for that hour; between hourly calls, a second reading must confirm that.
Without that reading too, it does so if the system clock has advanced by over a day, or if the other mode's equipment ran without an override.

An override keeps its mode until `occupant_setpoint` is None, also if the panel's reading is out of range. If the occupant changes its temperature after the
weather's mode has changed, it takes the weather's mode in these cases, which are stated for a cooling override on a heating day and hold in reverse too:

- The new temperature is below the room's, so it would start the cooling.
- The weather has selected heating for 24 hours, unless the override is only adjusted: lowered to a value above the preferred temperature that is
  within 2 K of the previous hour's override, or nearer to it than to the preferred temperature.

An override that is set or changed after a jump of the outdoor reading follows the weather's mode until a forecast or 18 readings decide it.
After one NaN reading of the panel or a gap of over 28 days, only the same temperature continues it. An override that is set or changed at `"heat"` or `"cool"` keeps that mode
in `"auto"`, unless the switch leaves that position within the same hour.

Every call saves the mode, the override and the setpoints in the file `control-state`, so a restart changes none of them.
If that file is damaged, or missing beside a log, a held override's mode is **unknown**. In `"auto"`, the setpoints are then 1 K below and above its temperature until the occupant changes it.
That costs energy if the override was a setback.

With a fault, the controller sends no gradient, runs no policy unless the table says so, logs an error and sets `controller.fault`. The last
four are judged once a day. A day with a stuck value or an implausible model is left out of every later fit. The temperatures and load ratios of a day that the fit leaves out for its other heating start no fault, and neither does a day with fewer than 12 measured hours. Such a day keeps a stuck fault while the reading has not changed, except that of idle equipment.

| Fault | Condition |
|---|---|
| `INVALID_PLAN` | A value of the plan is missing or out of range, or the forecast is 20 K from the outdoor sensor. The policy still acts if the day's earlier plans leave at most 3 gaps in each array |
| `INVALID_CLOCK` | The date or hour is invalid, went backwards, or advanced by over 28 days. A call for the following hour confirms a jump. The log keeps its days |
| `STORAGE` | A stored file is damaged or cannot be written within 10 s. The policy still acts, and the fault lasts until the next day |
| `OTHER` | The policy or the schedule raised an exception, or gave no finite action |
| `INVALID_SENSOR` | This hour's indoor temperature or load ratio is missing, or outside -10 to 60 °C or 0 to 2; or the override or `switch` is invalid |
| `STUCK_SENSOR` | The temperature stayed within 0.03 K, while the model's moved by 1.8 K or it was stuck the day before |
| `STUCK_ACTUATOR` | The same for the load ratio, with 0.006 and 0.36. Idle equipment must have been needed in 6 hours within 0.5 K of a setpoint, or in one if it was stuck the day before |
| `IMPLAUSIBLE_MODEL` | The temperature contradicts both the model and the thermostat's behaviour by 1.8 K, or the load ratio is wrong by 0.36 and by 75%, as root mean squares. Or a parameter is 6 deviations from its prior, or the day's metered energy gives a `carnot_fraction` above 1 |
| `UNDERPERFORMING` | The policy failed the check of measurements |

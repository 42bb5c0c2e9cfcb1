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

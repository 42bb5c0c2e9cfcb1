# controller-2: one call at "heat" or "cool" reversed the day's mode

**Found by** the model tester of the bug list's area `controller`.

**How it showed.** After the switch passed through "heat" in July, an override of 27 °C in "auto" heated the home.

**Cause.** The switch overwrote `DayRecord.is_heating`, the only copy of the forecast's decision.

**Fix.** The record keeps `is_heating_forecast` apart, and each call derives the mode from it and the current switch. A position that the
switch leaves within the hour also changes neither an override's mode nor the interlock's starting point. See
[controller-1](controller-1-restart-starts-opposite-equipment.md).

**Test.** `test_position_that_the_switch_passes_through_has_no_effect` in `tests/agent/test_controller_state.py`, which fails on 0.6.0.

**Cost.** One more field in each day's file. An older file gets it from its stored forecast.

# actor-1: A second upgrade used the `control-state` from before a firmware rollback

Found by a model tester on a live cluster, as a regression against release 0.6.0. After firmware went to 0.6.0 and back, a recovering heat pump home got a heating setpoint of 22.5 °C
instead of 19.0, and a cooling override became a heating override.

**Cause.** Release 0.6.0 updates the day log but not `control-state`. The controller preferred any readable `control-state`, so the call before the rollback counted as the last one.

**Fix.** A day that an earlier release saved lacks `is_heating_forecast`. If the latest day is such a day, `control-state` is valid only if it names that day's checksum.
Otherwise the state comes from the log, as at the first upgrade. The tester's script now gives the setpoints of its four controls.

Comparing the times of the state and the log was rejected without a trial: the clock can go backwards, and the state's time is only an estimate while the date is invalid.

**Test.** `test_second_upgrade_ignores_the_state_from_before_a_firmware_rollback` in tests/agent/test_controller_state.py.

**Assumption.** Release 0.6.0 saves nothing for a call without a valid date, so such calls leave no trace, and look like hours without a call.
The recovery limit is [safe in both histories](../../decisions/unknown-override-mode.md#outdated-control-state). An override of the same temperature keeps its mode: an unknown mode after every gap would
heat and cool a vacation setback after each power cut. docs/controller.md states this.

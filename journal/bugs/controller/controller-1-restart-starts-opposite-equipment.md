# controller-1: a restart started the opposite equipment

**Found by** the model tester of the bug list's area `controller`.

**How it showed.** After a restart, a cooling override of 27 °C that was held into a heating day became a heating setpoint, and a heating
override of 12 °C became a cooling setpoint. The end of pre-cooling started the heating in July.

**Cause.** The last setpoints and the override's mode existed only in memory. So did an unconfirmed jump of the clock, which firmware that
starts a process for each hour could therefore never confirm.

**Fix.** `ControlState` (`agent/control_state.py`) holds all that the mode, the override, the interlock and the recovery limit need, and
every call saves it. `SetpointRules` has no state left. Without earlier setpoints, the interlock starts from the comfort limits. If the file
is absent, as after an upgrade, the first call infers the state from the day log.

**Test.** `test_restarts_change_no_setpoint_and_every_rule_holds` (seeded sequences with a restart before every call),
`test_override_and_interlock_outlast_a_restart` and `test_call_after_a_restart_confirms_a_clock_jump` in
`tests/agent/test_controller_state.py`. All fail on 0.6.0.

**Rejected.** Restoring everything from the day log: it has no entry for a call without a valid date, and a pair of setpoints 2 K apart does
not show which of them was the override.

**Cost.** One more small file, `control-state`, is written and synced in each call. `simulate` does not use `BuildingController`, so no
scenario's result changes.

# controller-3: without a plan, the mode was that of the last logged day

**Found by** the model tester of the bug list's area `controller`.

**How it showed.** Half a year after a logged January day, an override of 28 °C with `plan=None` heated the home in July.

**Cause.** Only a call with a valid date could mark the log as outdated.

**Fix.** A forecast decides the mode for 24 hours, which `ControlState` counts by `hour` if there is no date. Then the measured outdoor
temperatures decide. An outdoor reading over 8 K from both the last one and the previous day's discards the old weather at once. See
[controller-1](controller-1-restart-starts-opposite-equipment.md).

**Rejected.** Distrusting the log after a restart: a restart on a summer night would then start the heating.

**Test.** `test_missing_plan_does_not_keep_an_old_season` and `test_mode_follows_a_gradual_change_of_season_without_a_plan` in
`tests/agent/test_controller_state.py`, which fail on 0.6.0.

**Assumption.** The [system clock and the running equipment](../../decisions/unknown-override-mode.md#outdated-control-state) now show a gap too. Without any of these signs, the state and the arguments
equal those of a call in the next hour, for which the old mode is right. It then lasts for up to 24 hours, as docs/controller.md states.

**Cost.** None beyond controller-1's.

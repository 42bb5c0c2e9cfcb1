# followup-2: An upgrade from 0.6.0 on a day without prices reversed a held override

Found by a model tester on a live cluster. A heating override of 21 °C became a cooling override at the upgrade.

**Cause.** Release 0.6.0 logs no mode for a day without a complete plan, and uses the previous day's. The upgrade took the mode of the day's own forecast instead.

**Fix.** Such a day's mode stays unknown, and the override gets the mode whose logged setpoint equals the held temperature. All 16 cases of the tester's script pass.

**Test.** `test_upgrade_keeps_the_override_of_a_day_without_a_plan` in tests/agent/test_controller_state.py.

**Still open.** If the plan was completed later on the day on which the override began, the log has the forecast's mode, and the override takes it.
Accepting either mode on every day was rejected without a trial: an override that changes to the idle setpoint during the upgrade has the same log, and would get the mode opposite to the weather's (field-6).
`test_upgrade_keeps_an_override_from_before_the_plan_was_completed` in tests/known_issues/test_controller.py is expected to fail.

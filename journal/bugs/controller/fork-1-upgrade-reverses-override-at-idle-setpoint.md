# fork-1: An override that changed to the idle setpoint during an upgrade got the opposite mode

Found by a model tester on a live cluster, as a regression of followup-2. At -5 °C on a day without prices, raising the override from 24 to 26 °C during the upgrade lowered the heating setpoint to 22 °C.

**Cause.** The upgrade accepted either mode for a day without a plan, even one that neither 0.6.0 nor the forecast would have selected.

**Fix.** It accepts the forecast's mode and the one that 0.6.0 used: the previous day's, or else that of the logged outdoor reading. All 18 cases of the tester's script pass.

**Failed attempt.** Applying that rule to every log reversed a held override after damage to `control-state`, because later releases select the mode differently. It applies only to hours without `call_counts`.

**Limit.** Without a previous day's mode, both modes are still accepted if the logged reading is missing or within 3 K of 15 °C, because 0.6.0 logs only an hour's first reading. The 3 K are an assumption, not a measurement.

**Tests.** `test_override_that_changes_to_the_idle_setpoint_during_an_upgrade_keeps_its_mode` and `test_damaged_state_keeps_an_override_that_differs_from_the_mode_of_the_previous_day` in tests/agent/test_controller_state.py.
For the limit, `test_change_to_the_idle_setpoint_during_an_upgrade_keeps_the_mode_of_a_mild_or_missing_reading` in tests/known_issues/test_controller.py is expected to fail.

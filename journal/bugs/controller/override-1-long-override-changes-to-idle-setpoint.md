# override-1: A long override that changes to the idle setpoint during an upgrade gets the opposite mode

Found by a model tester on a live cluster, as a regression of the fix of thermostat-1. With `own_setpoints=(20, 23)` at -5 °C, release 0.6.0 held 19 °C for 28 days.
The first call after the upgrade had 23 °C, which became a cooling override. A logged hour with the switch off, directly before the override, had the same effect in one run.

**Cause.** The log equals that of a cooling override of 23 °C that began before its first day.

**Why it stays.** No rule can tell the two apart. Both choices were measured in thermostat-1: this one reverses 2 of 1,547 changed overrides, and the other 44 of 1,453 unchanged ones.

**Test.** `test_change_to_the_idle_setpoint_during_an_upgrade_keeps_the_mode_after_28_days` in tests/known_issues/test_controller.py is expected to fail.

**0.8.0** closes this bug: see [unknown-override-mode](../../decisions/unknown-override-mode.md).

# thermostat-1: An upgrade from 0.6.0 reversed an override that began just after a gap of over 28 days

Found by a model tester on a live cluster. A heating override of 22 °C became a cooling override at the upgrade, or the reverse. Release 0.6.0 also reverses it at a plain restart.

**Cause.** Release 0.6.0 does not log the first hour after a jump of the clock, and takes that hour's mode from the outdoor reading. The upgrade accepted only the modes of the days that logged the override.
The same mistake reversed an override that began with the switch off, or before the oldest of the 28 logged days.

**Fix.** For an unchanged temperature, the upgrade also accepts the modes in which the override can have begun: the reading's after a jump, that of a preceding hour with the switch off, or either if it fills the log.
Such a mode must be able to give the logged pair of setpoints. If only one mode can, that one is accepted too, which also narrows [followup-2](followup-2-upgrade-reverses-override-without-plan.md). A log of 0.5.0 is read as before.
All 16 upgrades of the tester's script keep their mode, and so do the 18 cases of fork-1.

In 3,000 random histories that 0.6.0 logged, the upgrade reversed 44 of 1,453 unchanged overrides, and now reverses 1. Its reading fell by 11 K in an hour, and the code assumes at most 3 K.

**Cost.** An override that changes to exactly the idle setpoint during the upgrade has the same log as an unchanged one of the other mode. In these three situations, it can now get the wrong mode,
as in [fork-1](fork-1-upgrade-reverses-override-at-idle-setpoint.md). That affected 2 of the 1,547 changed overrides, which were often drawn at the idle setpoint.

**No fix is possible** if the upgrade comes while the jump is unconfirmed or the switch is off, because the log then has no trace of the override. It takes the current mode, as after a restart of 0.6.0.

**Tests.** `test_upgrade_keeps_only_an_unchanged_override_that_a_reading_selected_after_a_gap` and the five tests after it in tests/agent/test_controller_state.py.
For the cost, `test_change_to_the_idle_setpoint_during_an_upgrade_keeps_the_mode_after_a_gap` in tests/known_issues/test_controller.py is expected to fail.

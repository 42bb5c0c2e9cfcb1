# field-6: The first override after an upgrade takes the old log's mode

Found by the model tester who retested the devices' fixes. After a January hold of 21 °C in a log of 0.6.0, a hold of 28 °C in July heated
the home (38.1 kWh in a day).

**Cause.** `_infer_override` returned the current temperature with the logged mode, so the override always seemed unchanged. A log of 0.5.0
does not mark overrides, so its idle setpoint could count as one too.

**Fix.** The inferred override has the logged temperature, and a mode that one of its logged days had. A gap ends it.

**Test.** `test_old_log_of_another_season_gives_an_override_no_mode` and `test_idle_setpoint_in_a_log_of_release_0_5_0_is_no_override` in
tests/agent/test_controller_state.py.

**Cost.** A hold that spans both the upgrade and a gap of over 28 days takes the current mode.

# override-1 (0.8.0): with a damaged `control-state`, a setback of 12 °C cools the home to 13 °C

- **Found by** a model's review of [the decision](../../decisions/unknown-override-mode.md) that accepted it.
- **Cause:** only that file has the override's mode, and without a mode the setpoints bracket the temperature.
- **Fix:** `control-state-copy` replaces a damaged file, unless the log has a later hour, as after a downgrade.
- **Cost:** one more small write per call.
- **Test:** `test_current_copy_of_a_damaged_state_keeps_the_mode_of_a_setback` in `tests/agent/test_controller_upgrade.py`.

## Both files are damaged

A third copy would only move the fault, and an upgrade from 0.6.0 has no copy at all. So the harm is now bounded, whatever was lost: an override of unknown mode never cools below `min_setpoint`
or heats above `max_setpoint`. If its temperature is beyond the limit on the side of the weather's mode, it is a setback in that mode. If that guess is wrong, the home keeps the occupant's own opposite setpoint.

- **Cost:** a cooling override of 16 °C whose mode was lost cools only to `min_setpoint`, until the occupant changes it. [The decision](../../decisions/unknown-override-mode.md) had refused that,
  but such an occupant is at home, and one who left a setback is not.
- **Test:** `test_setback_keeps_its_mode_if_both_copies_of_the_state_are_damaged`. Two tests that required the old setpoints beyond the comfort limits now require these.

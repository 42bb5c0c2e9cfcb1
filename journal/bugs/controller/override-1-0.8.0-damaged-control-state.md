# override-1 (0.8.0): with a damaged `control-state`, a setback of 12 °C cools the home to 13 °C

- **Found by** a model's review of [the decision](../../decisions/unknown-override-mode.md) that accepted it.
- **Cause:** only that file has the override's mode, and without a mode the setpoints bracket the temperature.
- **Fix:** `control-state-copy` replaces a damaged file, unless the log has a later hour, as after a downgrade.
- **Cost:** one more small write per call.
- **Test:** `test_current_copy_of_a_damaged_state_keeps_the_mode_of_a_setback` in `tests/agent/test_controller_upgrade.py`.

If both files are damaged, the setpoints still bracket the override.

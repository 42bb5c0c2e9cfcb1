# override-1 (0.8.0): with a damaged `control-state`, a setback of 12 °C cools the home to 13 °C

- **Found by** a model's review of [the decision](../../decisions/unknown-override-mode.md) that accepted it.
- **Cause:** only that file has the override's mode, and without a mode the setpoints bracket the temperature.
- **Fix:** `control-state-copy` replaces a damaged file, unless the log has a later hour, as after a downgrade.
- **Cost:** one more small write per call.
- **Test:** `test_current_copy_of_a_damaged_state_keeps_the_mode_of_a_setback` in `tests/agent/test_controller_upgrade.py`.

## Both files are damaged (open)

The setpoints then still bracket the override.

- **Attempt (a385f2ad, reverted):** an override of unknown mode stayed within the comfort limits, and beyond them took the weather's mode if it was a setback in that mode.
- **Result:** a model tester found that a cooling override of 19 °C then had a cooling setpoint of 26 °C in cold weather, instead of 20 °C. That breaks the promise that an override
  with a damaged state holds within 1 K, and the attempt had to weaken `test_setpoints_bracket_the_override_for_any_log_of_an_earlier_release`.
- **No fix keeps that promise:** without the files, a heating setback and a cooling override of the same temperature have the same inputs, and only the first may exceed the bracket.
  Also, every pair of setpoints that holds 12 °C within 1 K has a cooling setpoint of at most 13 °C, so the symptom is what the promise requires.
- **Second attempt (not kept):** each day's log also held the state, and replaced the two files. The expected failure passed, but five cases of `test_controller_upgrade.py` that require the bracket failed.
  They would have to damage the day's file too, which only moves the bug to three files that every call writes together. With that file damaged, the previous day's outdated mode would also replace the bracket.
- **Test:** the expected failure `test_setback_keeps_its_mode_if_both_copies_of_the_state_are_damaged` in `tests/known_issues/test_controller.py`.

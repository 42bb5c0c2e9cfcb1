# variant-2: A setback that is changed to a comfort temperature keeps the old season's mode

Found by the model tester of the second retest. A hold of 12 °C from a cold day, changed to 22 °C after a hot week, stayed a heating
setpoint, and the room stayed at 26 °C. 0.6.0 cooled it.

**Cause.** The fix of [field-1](field-1-changed-override-keeps-old-season.md) kept the mode for every change towards the preferred temperature, however large.

**Fix.** It keeps the mode only if the new value is within 2 K of the previous hour's, or nearer to it than to the preferred temperature. A limit on
each call's step would miss a dial, and a time limit would cool to 13 °C when a setback of 12 °C is raised by 1 K.

**Test.** `test_changed_override_runs_no_equipment_against_the_weather` in tests/agent/test_controller_state.py: three new cases fail without the fix.

**Cost.** None in state. A hold that is changed by at most 2 K each hour keeps its mode until it reaches the preferred temperature.

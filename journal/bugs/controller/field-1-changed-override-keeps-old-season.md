# field-1: A changed override keeps the old season's mode

Found by the model tester who retested the devices' fixes. A hold of 23 °C from a warm day, changed to 12 °C at 5 °C outdoors, cooled the
home to 12 °C (65.6 kWh). 0.6.0 did not.

**Cause.** The fix of controller-9 kept the mode through every change of the temperature.

**Fix.** A change takes the weather's mode if the old mode would run equipment against the weather. After 24 hours of the new mode, every
change does, except one that asks for less and would still start that mode's equipment beyond the preferred temperature. Taking the
weather's mode at every change, as 0.6.0 did, would restore controller-9.

**Test.** `test_changed_override_runs_no_equipment_against_the_weather` in tests/agent/test_controller_state.py.

**Cost.** One more number in `control-state`.

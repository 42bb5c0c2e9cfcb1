# field-3: One outdoor reading reverses an override without a plan

Found by the model tester who retested the devices' fixes. With `plan=None`, one reading of 0 °C in July made a new override of 30 °C a
heating setpoint for as long as it was held. 0.6.0 did not.

**Cause.** The fix of controller-3 took one jump of the reading as a gap of months, and the override kept the resulting mode.

**Fix.** Between hourly calls without a date, a second reading must confirm the jump. If the date is lost or hours are skipped in the same
call, the jump still counts at once, because the first call after months looks the same. An override that is set after any jump follows the
weather's mode until a forecast or 18 readings decide it.

**Test.** `test_one_outdoor_reading_without_a_plan_selects_no_mode` and `test_override_does_not_keep_the_mode_of_refuted_readings` in
tests/agent/test_controller_state.py.

**Cost.** Four more values in `control-state`. A real change of season between two undated calls for consecutive hours is followed an hour
later. A bad reading in the first undated call still selects the wrong mode until later readings refute it.

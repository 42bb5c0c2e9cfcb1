# controller-12: Valid calls report `OTHER` after a first call without an indoor temperature

Found by the model tester of the `controller` area. The policy did not act until the next hour.

**Cause.** `record_readings` ignored a repeated call, so the observation stayed NaN.

**Fix.** A repeated call fills the hour's missing indoor and outdoor temperatures.

**Test.** `test_repeated_call_supplies_a_missing_indoor_temperature` in tests/agent/test_controller_inputs.py.

**Cost.** None.

# controller-7: `STUCK_ACTUATOR` never clears while the equipment is not needed

Found by the model tester of the `controller` area. A failure on the last cold day was reported on all 20 following days, with the switch at
"off".

**Cause.** Yesterday's fault bypassed the test of whether idle equipment was needed.

**Fix.** For idle equipment, the fault continues only if it was needed in at least one hour. Idle now means a load ratio below 0.1, and not
exactly 0, because a sensor's offset of 0.01 had the same effect.

**Test.** `test_stuck_actuator_lasts_only_while_the_equipment_is_needed` in tests/agent/test_controller_faults.py.

**Cost.** Equipment that is still broken is reported again only after a day that needs it for 6 hours.

# field-2: One mild day clears STUCK_SENSOR in a job that only cools

Found by the model tester who retested the devices' fixes. The sensor stayed stuck, but the fault was `NONE` on 4 of the 5 days after one
with a mean of 19 °C. 0.6.0 kept it.

**Cause.** The fix of controller-10 left such a day without predictions. A day that could not be judged had no fault, which ended the chain
of stuck days.

**Fix.** Such a day, and one with few calls, keeps the previous day's stuck fault while its raw readings equal that day's last. Idle
equipment is excepted, as in controller-7.

**Test.** `test_day_without_a_prediction_keeps_a_stuck_fault_until_the_reading_changes` in tests/agent/test_controller_faults.py.

**Cost.** None. A sensor that sticks on a mild day is still reported only after a day that the model predicts.

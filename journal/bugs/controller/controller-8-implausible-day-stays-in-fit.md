# controller-8: One day with a meter at 0 stops the policy for 27 days

Found by the model tester of the `controller` area. `IMPLAUSIBLE_MODEL` lasted until that day left the log.

**Cause.** The test of the parameters judged the whole log, and marked no day as faulty.

**Fix.** The efficiency is judged on the last day alone, and the fit leaves out [hours below the Carnot
limit](controller-6-meter-spike-distorts-model.md), also in older logs. A day is also marked as faulty if a parameter is 6 deviations from
its prior with it, and not without it.

**Test.** `test_day_on_which_the_meter_reads_zero_costs_one_day` and `test_day_that_makes_a_parameter_implausible_is_left_out` in
tests/agent/test_controller_faults.py.

**Cost.** Up to two more fits at a midnight at which a parameter is implausible.

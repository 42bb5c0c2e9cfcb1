# field-9: A correct plan is shifted in zones that repeat hour 23

Found by the model tester who retested the devices' fixes. On Santiago's 25-hour day, an event from 16:00 to 19:00 was served from 15:00 to
18:00, with no fault.

**Cause.** `convert_plan` always shifted the values from hour 2.

**Fix.** The time zone database gives the hour of the date's change. The first attempt assumed that evening and night changes never share a
date, but Beirut's and Nuuk's fall on Gaza's. There the array is ambiguous, and gives `INVALID_PLAN` unless the calls show a change at
night.

**Test.** `test_clock_change_before_midnight_does_not_shift_the_plan` and `test_ambiguous_plan_needs_a_call_in_the_repeated_hour` in
tests/agent/test_controller_inputs.py.

**Cost.** Every plan of 23 or 25 values reads the time zone database once a day. In Beirut and Nuuk, such a plan can stop the policy for
that day; 24 values avoid that.

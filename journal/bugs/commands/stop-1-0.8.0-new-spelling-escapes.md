# stop-1 (0.8.0): a new spelling escaped an exclusion while the fleet's share was 0

A model tester excluded `type=hospital`, stopped the fleet, enrolled `type=Hospital` and raised the share. All 10 new devices acted.

**Cause.** The enrolment compared the label's share with the device's share at that moment, and 0 is not below 0.

**Fix.** A device that matches a share below 1 in another spelling is refused, unless its own spelling has a share that is no higher.

**Cost.** A new spelling is also refused where it would get less than the label's share.

**Test.** tests/server/test_selections.py::test_new_spelling_is_refused_while_the_fleet_has_a_lower_share

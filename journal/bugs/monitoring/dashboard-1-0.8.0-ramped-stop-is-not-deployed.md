# dashboard-1 (0.8.0): a ramped stop showed "Not deployed" from its first second

A model tester ran `rollout set 0 --ramp-seconds 1800`. The banner said that no device was in the rollout while 1,451 of 1,500 were.

**Cause.** The page accepted a share's `fraction` of 0, which is the ramp's target.

**Fix.** The banner needs an `acting_count` of 0, and no running ramp. No statement about devices uses a fraction.

**Cost.** None.

**Test.** tests/server/dashboard/test_dashboard_stops.py::test_ramp_to_zero_is_not_deployed_only_at_its_end

# dashboard-7 (0.8.0): A cancelled ramp to 0 was shown as running

A model tester saw it in the browser, and in `rollout show`.

**Cause.** Only a fleet's share of 0 ended a ramp. Any other later command overrode it, but its steps continued.

**Fix.** An immediate command removes the ramps that it replaces for all of their devices. One that a later ramp replaces still takes its steps, but `list_effective_ramps` omits it.

**Test.** `test_cancelled_ramp_is_not_listed` in tests/coordinator/test_ramps.py.

# limits-8 (0.8.0): A lower share was refused because of a concurrent command

A model tester found it: of eight operators who lowered their own regions at once, up to six were refused.

**Cause.** Only a share of 0 counted as a stop.

**Fix.** `rollout set` is accepted if it raises no device's share, or the target of its ramp, both now and in the rollout that its author saw. The second condition keeps an interrupted raise from undoing a later, larger one.
If the author's rollout is too large for a whole entry, only the current one is compared, which errs towards the lower share.

**Tests.** `test_lower_share_is_not_refused_for_a_concurrent_command` in tests/server/test_operator_writes.py, and the property `test_command_that_raises_any_share_is_recognized`.

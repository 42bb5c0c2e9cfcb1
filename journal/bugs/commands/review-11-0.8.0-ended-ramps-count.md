# review-11 (0.8.0): Ended ramps counted towards the limit of 32

A model reviewer showed it on a live cluster: during one long ramp, the 32nd short one was refused.

**Cause.** Every command stayed in the state until no ramp ran.

**Fix.** Only running ramps count, and the state keeps only the commands on which a share depends; see [bounded rollout entries](../../decisions/bounded-rollout-entries.md).

**Test.** `test_ended_ramps_and_immediate_commands_do_not_accumulate` in tests/coordinator/test_ramps.py.

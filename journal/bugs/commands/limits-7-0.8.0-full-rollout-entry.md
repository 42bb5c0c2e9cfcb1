# limits-7 (0.8.0): Ramps and exclusions filled the entry, and a stop was refused

A model tester found it: with 32 ramps, the 588th exclusion exceeded 1 MB.

**Cause.** Each entry held the whole rollout, and each ramp a copy of all shares.

**Fix.** See [bounded rollout entries](../../decisions/bounded-rollout-entries.md). Removing replaced shares was also quadratic in the exclusions, and now uses an index.

**Test.** `test_entries_stay_small_with_many_exclusions_and_ramps` in tests/coordinator/test_ramps.py.

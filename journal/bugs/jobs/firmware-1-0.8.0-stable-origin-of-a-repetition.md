# firmware-1 (0.8.0): A rollback to a repetition gave the stable policy the wrong origin

A model tester found this regression of the fix of leads-3 (0.8.0) with real devices; no release had it. After a rollback to an earlier stable version, a rollback to newer weights replaced the stable policy.

**Cause.** The entry named the origin only if the named version alone would not replace the stable policy. But the state also stores that number. Six seeds of the property test never drew the sequence.

**Fix.** It names the origin whenever the rollback replaces the stable policy.

**Test.** `test_stable_policy_has_the_origin_of_a_rollback_to_a_repetition` in tests/server/test_version_origins.py.

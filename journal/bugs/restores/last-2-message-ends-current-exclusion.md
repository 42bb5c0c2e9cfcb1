# last-2: A refusal advised ending an exclusion that was current

Found by a model tester, as a regression of the fix of bundle-3. Another account had set the exclusion again, and its directory was not passed.

**Cause.** The restore cannot tell that case from replay-4, but its message asserted the end.

**Fix.** The message says to repeat the end only if nobody has set the exclusion again.

**Test.** `test_outdated_exclusion_of_a_restored_cluster_is_named` in tests/server/test_restored_epochs.py

# bundle-3: A refusal named the exclusion instead of its end

Found by a model tester, in the fix of replay-4.

**Cause and fix.** The message had the property's name. It now says "the end of the exclusion".

**Test.** `test_outdated_exclusion_of_a_restored_cluster_is_named` in tests/server/test_restored_epochs.py

# admin-9: A restore silently redrew the groups of a 0.6.0 receipt

Found by the model tester of the `admin` area, as the remainder of tools-3. For a cluster of 0.4.0 whose backup preceded its first `rollout set`,
9 of 41 devices still acted at the same share after a restore that listed nothing.

**Cause.** Neither the backup nor such a receipt has the rollout's key, so the replay drew one. It did so even if a later receipt had the key.

**Fix.** The replay takes the first key in any receipt. If the cluster that drew the key left no receipt with it, the key is lost: it is 16 random bytes
that were only in the lost log. The restore then fails, and names each keyless receipt with a share between 0 and 1. Shares of 0 and 1 need no key.
The tester's script now ends at that refusal.

**Test.** In tests/server/test_receipts.py: test_first_rollout_of_a_cluster_keeps_its_key and test_keyless_rollout_receipt_takes_the_key_of_a_later_one.

**Cost.** Such a restore needs `--skip-failed-receipts`, and its groups are new.

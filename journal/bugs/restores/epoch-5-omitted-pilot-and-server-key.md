# epoch-5: A restore silently omitted a restored cluster's pilot and its new server key

Found by a model tester. That cluster was not passed. The result lacked its pilot in `rollout report`, or had the leaked key again.

**Cause.** Among the receipts that it did not apply, the restore compared only devices, rollbacks and new exclusions.

**Fix.** It also names a replaced server key, the end of an exclusion, and a share between 0 and 1 that is at least an hour old.
Naming every share would refuse a restore that is repeated at once, as in [repeat-5](repeat-5-renamed-restored-cluster.md)'s failed attempt.

**Test.** tests/server/test_receipt_copies.py::test_pilot_of_an_omitted_restored_cluster_fails_the_restore, the two tests after it, and the tester's script.

**Cost.** After any restore with `--replace-server-key` that was no trial, an older backup needs that option or a skip.

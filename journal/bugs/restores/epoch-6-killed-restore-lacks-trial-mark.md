# epoch-6: A killed restore left a cluster without its trial mark

Found by a model tester. A later restore that was given this directory applied the trial's changes.

**Cause.** The mark and the bundle were written after the directory had its final name.

**Fix.** They are written in the staging directory. Only the user's copy of the bundle follows the rename.

**Test.** tests/server/test_receipt_copies.py::test_interrupted_restore_leaves_no_cluster_without_its_receipts, and the tester's script.

**Cost.** None.

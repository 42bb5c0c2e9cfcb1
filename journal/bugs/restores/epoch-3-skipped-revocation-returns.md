# epoch-3: A skipped revocation returned under a replaced server key

Found by a model tester, as a regression of 7ff245c. A restore with `--replace-server-key` skipped a revocation. The restore of its own backup applied it.

**Cause.** Skipped receipts were recorded only for one path and one server key.

**Fix.** That of [epoch-1](epoch-1-skipped-changes-return.md): the list of skipped names covers every path and key, and later restores inherit it.

**Test.** tests/server/test_receipt_copies.py::test_skipped_revocation_does_not_return_with_a_later_backup, and the tester's script.

**Cost.** None.

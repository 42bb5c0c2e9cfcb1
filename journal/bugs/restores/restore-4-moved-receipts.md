# restore-4: A moved receipts directory was skipped

Found by the model tester of the `restore` area. A revoked device acted, although the restore had exited with 0 and had counted receipts.

**Cause.** An absent directory looked like one without receipts.

**Fix.** The backup names one of its directory's receipts, and a restore with `--receipts` fails without it. A restore with no `--receipts`
still succeeds and says that it found none, as documented for a lost machine.

**Test.** tests/server/test_receipts.py::test_receipts_directories_must_include_that_of_the_backup_if_it_has_moved

**Cost.** None.

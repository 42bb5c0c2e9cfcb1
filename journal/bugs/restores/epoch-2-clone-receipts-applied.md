# epoch-2: A restore applied the commands given to a deleted clone

Found by a model tester, as a regression of 8a0b091. A cold copy of the cluster revoked a device and rotated a key. The restore of the production backup had both changes.

**Cause.** A clone's receipts look like those of a second operator, and the restore guessed the latter.

**Fix.** A copy is applied without being passed only if it replaces the missing directory that took the backup, and is in the backup's epoch.
The restore names the changes of the other later copies, with the `--receipts` option that applies them.

**Test.** tests/server/test_receipt_copies.py::test_change_of_a_deleted_clone_is_named_and_not_applied, and the tester's script.

**Cost.** The user's other directories must be passed, also with a survivor's archive, as the manual says. Otherwise the restore fails.

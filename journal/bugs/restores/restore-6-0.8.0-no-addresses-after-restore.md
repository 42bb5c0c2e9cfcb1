# restore-6 (0.8.0): A restored cluster sends no address list

Found by a model tester. Devices that knew one replica never learned the others, and missed a stop when it was down.

**Cause.** A `Restore` cleared the membership record, from which the list is made.

**Fix.** The `Restore` entry has the new cluster's record. A separate `MembershipChange` could be lost between the two.

**Cost.** A new field. A restore raises the log format first, so no replica of 0.8.0 applies it.

**Test.** `test_every_restore_publishes_its_addresses` in tests/deployment/restore/test_moves.py.

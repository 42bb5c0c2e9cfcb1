# limits-1 (0.8.0): `agents revoke --label` revoked a fifth of its devices, and exited with 0

Found by a model tester. While other devices were relabelled, it revoked 19,994 of about 98,000.

**Cause.** The table chose a page, the newer archive filtered it, and the client took the short page for the last.

**Fix.** `SelectDevices` returns a cursor, and only a missing cursor ends a selection. For the commands of 0.8.0, the replica fills each page of `ListDevices`.

**Cost.** Selections by label need one upgraded replica.

**Test.** `test_every_device_that_keeps_its_label_is_selected` in tests/server/test_selections.py. The tester's script left 0 devices unrevoked in 3 of 3 trials.

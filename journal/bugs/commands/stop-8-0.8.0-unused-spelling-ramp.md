# stop-8 (0.8.0): a label in another letter case took two ramps

A model tester typed `feeder0` for `Feeder0`, and so on. The 17th ramp was refused, with a limit of 32.

**Cause.** A stop commits the typed spelling before it searches for the others, so that it waits for no read.

**Fix.** After the search, the command ends the ramp of a spelling that no device has. Searching first would have delayed the stop.

**Cost.** One more entry. It is a partial fix: the unused spelling needs a ramp until then, so 31 fit, and its share still counts towards the limit of 64 above 0.
No command removes one label's share. Such an entry would also let a device escape that is enrolled with the unused spelling after the search, so the limit of 64 stays affected.

Each remaining option breaks a stronger rule. A search before the commit, even a short one, makes a stop wait for a read of the devices (full-1). So does a replica that chooses the spelling.
Shares that ignore letter case would change which devices an existing log lets act. The present fault only refuses a later share early, and a share of 0 does not count towards the limit.

**Test.** tests/server/test_selections.py::test_spelling_that_no_device_has_leaves_no_ramp

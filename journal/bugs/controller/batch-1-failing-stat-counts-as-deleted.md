# batch-1: Saved episodes entered two gradients if the disk also failed `stat`

A model tester of the fix of t-devices-2 made the state directory fail every call for one episode, and restarted the device. Seven episodes were in two applied gradients, on 3 of 3 devices.

**Cause.** `os.path.exists` is false for every error, so the unreadable batch counted as deleted.

**Fix.** Only a missing file or directory shows absence.

**Cost.** An `Actor` whose state directory cannot be read at all sends no gradient.

**Test.** `test_document_on_a_disk_that_fails_every_call_is_not_deleted` in tests/agent/test_document_directory.py.

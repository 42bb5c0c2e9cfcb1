# batch-2: Saved episodes entered two gradients if the state's volume was unmounted

A model tester of batch-1 detached the volume before a batch's last episode, and restarted the device with it. Seven episodes were in two applied gradients, on 3 of 3 devices.

**Cause.** The path led to the empty mount point, so the batch counted as deleted.

**Fix.** For the last 64 batch IDs, `DocumentDirectory` records the device and inode numbers of each directory in which it read or wrote them. A deletion counts only if that is the current one alone.
One record for the whole process was rejected: after a replaced directory, the device would send nothing until its restart.

**Cost.** A batch that spans a change of the directory gives no gradient in that process.

**Test.** `test_document_on_an_unmounted_volume_is_not_deleted` in tests/agent/test_document_directory.py.

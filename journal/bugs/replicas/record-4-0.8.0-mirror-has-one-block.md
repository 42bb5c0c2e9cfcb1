# record-4 (0.8.0): A replica's failure cost its submissions their slots if the block rotated

A model tester killed a replica in the last version of a block. The round after the rotation applied 0 of its 40 submissions, and paused.

**Cause.** The learners' mirror copied one block, and discarded everything at a rotation.

**Fix.** Each poll also asks for the next block, and the copies switch to it at the rotation. A second poll for that block would have doubled the requests.

**Cost.** The mirror transfers and holds a second gradient for each submission that has the next block. A gateway of 0.8.0 sends none, so the fix needs the failed replica to have been upgraded.

**Test.** `test_submission_of_a_failed_replica_outlasts_a_rotation_of_the_block` in `tests/server/test_mirror.py`, which was an expected failure.

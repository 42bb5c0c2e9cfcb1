# record-4 (0.8.0): A replica's failure costs its submissions their slots if the block rotates

A model tester killed a replica in the last version of a block. The round after the rotation applied 0 of its 40 submissions, and paused.

**Cause.** The learners' mirror copies one block, and discards everything at a rotation.

**Open.** No fix was attempted. The fix to try is to mirror both blocks of a submission.

**Test.** An expected failure in tests/known_issues/test_mirrored_submissions.py.

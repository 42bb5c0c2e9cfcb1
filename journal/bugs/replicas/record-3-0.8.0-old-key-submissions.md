# record-3 (0.8.0): Submissions under the replaced server key are applied

A model tester paused a replica during `keys replace --now`. All 40 submissions that it held were applied later.

**Cause.** The returning gateway answers the learners' mirror before its archive has the replacement, and a candidate names only the device's key.

**Open.** No fix was attempted. The fix to try is to put the key's generation in `CandidateQuery`, so that a gateway of another generation returns nothing.

**Test.** An expected failure in tests/known_issues/test_mirrored_submissions.py.

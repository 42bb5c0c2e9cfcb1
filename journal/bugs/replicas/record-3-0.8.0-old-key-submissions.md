# record-3 (0.8.0): Submissions under the replaced server key are applied

A model tester paused a replica during `keys replace --now`. All 40 submissions that it held were applied later.

**Cause.** The returning gateway answers the learners' mirror before its archive has the replacement, and a candidate names only the device's key.

**Fix.** Each `CandidateQuery`, of the mirror and of a round, has the learner's `key_index`, and a gateway with another one refuses it. Both processes exit when they read a replacement, so that index is the one of the key that they hold.
The learner's step thread can read the replacement some milliseconds before the process exits, so the mirror, an early pull and a round's attempt also end at a new `key_index`.

**Cost.** A gateway of 0.8.0 ignores the field, so the fix needs every replica upgraded.

**Test.** tests/server/test_outdated_gateway.py

# record-4: Submissions under a replaced key were applied

Found by the model tester of the `record` area. After `rotate-key`, 12 of 12 pending submissions entered versions, and the new key got
`OVERLOADED`.

**Cause.** Gateways, the learners' mirrors and a rebased round checked only revocations.

**Fix.** A candidate carries the key that authenticated it. The round compares it with the enrolled key, also when it is rebased over an
enrolment, and gateways drop the others.

**Test.** tests/coordinator/test_device_changes.py

**Cost.** 32 bytes for each pulled candidate, and one more lookup for each row.

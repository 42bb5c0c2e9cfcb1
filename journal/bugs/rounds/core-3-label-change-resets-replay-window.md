# core-3: A change of labels reset the replay window

Found by the model tester of the `core` area. Three replayed fetches were served again.

**Cause.** Every enrolment evicted the session.

**Fix.** Only a new key does.

**Test.** tests/coordinator/test_device_changes.py

**Cost.** None.

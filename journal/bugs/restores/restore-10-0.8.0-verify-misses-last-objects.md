# restore-10 (0.8.0): `repository verify` misses the loss of the last log objects

Found by a model tester. It exited with 0 after the last 10 objects were deleted.

**Cause.** Only a command's confirmation wrote a witness.

**Fix.** The writer of each log object also writes its witness. A periodic witness would be cheaper, but would keep the promise only after a delay.

**Cost.** One empty object for each log object: about a million a year with rounds of 30 s. An object whose writer dies between the two writes has none until the next upload or confirmation.

**Test.** `test_loss_of_the_last_objects_is_named_without_a_confirmation` in tests/repository/test_log.py.

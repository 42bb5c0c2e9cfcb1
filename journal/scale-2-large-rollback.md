# scale-2: A rollback must fit one entry

Found by the model tester of the `scale` area. With 265,217 parameters, `training rollback` was refused for an entry of 1,098,612 bytes.

**Cause.** The entry holds the whole difference of the weights.

**Fix.** Open, and not tried yet. The entry could name only its source, or be uploaded in parts. Both change a format.

**Test.** tests/known_issues/test_operator.py, as an expected failure

**Cost.** None yet.

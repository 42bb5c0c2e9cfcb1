# outside-11 (0.8.0): The repository's status lacked the cause of common failures

A model tester found it. Expired credentials gave `400 Bad Request:`, and a private authority `error sending request`.

**Cause and fix.** A reply to HEAD has no body, and the cause of a failed connection is only in the debug text. The store now uses GET, adds that cause, and reads `AWS_CA_BUNDLE`. See [store timeouts](../../decisions/store-timeouts.md).

**Test.** `test_error_has_its_cause_and_no_secret` in tests/repository/test_s3_store.py.

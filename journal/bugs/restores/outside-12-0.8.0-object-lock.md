# outside-12 (0.8.0): A bucket with Object Lock refused every write

A model tester found it. A proxy refused a write without a checksum, as Amazon S3 does in such a bucket.

**Cause and fix.** No checksum was sent. Every write now has SHA-256, so the store must accept that header. See [store timeouts](../../decisions/store-timeouts.md).

**Test.** `test_write_has_a_checksum_and_is_repeated_after_a_concurrent_one_fails` in tests/repository/test_s3_store.py.

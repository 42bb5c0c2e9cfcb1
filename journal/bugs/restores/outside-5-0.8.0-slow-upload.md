# outside-5 (0.8.0): The upload did not resume on a slow link

A model tester found it. After an outage, each upload of a 4 MiB segment over 2 Mbit/s ended after 30 s.

**Cause and fix.** The same timeout. It now doubles while the store answers reads. See [store timeouts](../../decisions/store-timeouts.md).

**Test.** `test_slow_upload_finishes_while_the_store_answers` in tests/repository/test_s3_store.py.

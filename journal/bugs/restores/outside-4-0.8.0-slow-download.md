# outside-4 (0.8.0): A takeover failed on a link of 12 Mbit/s

A model tester found it. Every attempt ended with `request or response body error`.

**Cause and fix.** One timeout of 30 s covered a whole body, and 16 downloads shared the link. A download now fails only after 30 s without a byte. See [store timeouts](../../decisions/store-timeouts.md).

**Test.** `test_download_has_a_timeout_only_without_progress` in tests/repository/test_s3_store.py.

# outside-1 (0.8.0): A malformed `AWS_*` value crashed every archiver

A model tester found it. With a newline after the access key, no device was served and no stop committed.

**Cause and fix.** obstore panics, and its exception derives from `BaseException`. The store now names a malformed variable, and converts any panic. See [store timeouts](../../decisions/store-timeouts.md).

**Test.** `test_malformed_variable_only_makes_the_store_unreachable` in tests/repository/test_s3_store.py.

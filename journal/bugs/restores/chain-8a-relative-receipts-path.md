# chain-8a: A restore was refused for receipts that it had read

Found by a model tester. `--receipts` was a relative path to the directory that took the backup, which by then had a restored cluster's bundle.

**Cause.** A receipt counted as passed only if its path was below a `--receipts` directory, and the bundle's path was the absolute one.

**Fix.** With `--receipts`, every receipt that was read counts as passed.

**Test.** tests/server/test_chained_restores.py::test_bundle_in_a_relative_directory_counts_as_passed, the test after it, and the tester's script.

**Cost.** None.

# observed-5: `--fork` on a moved repository with a damaged last object omitted its intact successor

Found by a model tester. The takeover advised `--fork`, which exited with 0 and lacked every change since the move.

**Cause.** Only the entry that closes a repository named its successor.

**Fix.** The closure also writes the encrypted object `successor`. A takeover or fork that meets damage is refused, with the successor's URL, if that one is readable and has more of the log.

**Test.** `test_repository_with_a_damaged_closure_names_its_successor` in tests/deployment/restore/test_moves.py.

A tester of the fix removed the closure together with its witness, and the takeover succeeded. A log that ends in a repository with a `successor` now counts as damaged, and `repository verify` reads that object.

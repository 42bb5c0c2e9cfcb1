# pilot-1: A second restore skipped renamed receipts

Found by the model tester of the `pilot` area. The first restore had been written to the original's path. A second one from the same backup
exited with 0, and undid a revocation and a key rotation.

**Cause.** The fix of admin-1 looked for a renamed directory only if the path did not exist.

**Fix.** It also looks if the directory at that path has other certificates.

**Test.** tests/server/test_receipts.py::test_renamed_directory_is_found_after_a_restored_cluster_took_its_path

**Cost.** None.

# fork-record-2: `repository verify` passes a fork's record whose URL is damaged

Found by a model tester, at 3 of 3 offsets inside the URL.

**Cause.** The record was plain JSON without a checksum.

**Fix.** It has a CRC-32. Release 0.8.0 ignores that field, and its own records are read without one.

**Test.** tests/deployment/restore/test_from_backup.py::test_verification_names_a_fork_record_with_a_changed_url

**Cost.** None.

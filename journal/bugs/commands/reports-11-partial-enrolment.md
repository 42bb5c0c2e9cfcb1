# reports-11: A refused file was mostly enrolled

Found by the model tester of the `reports` area. 14,168 of 20,001 devices were enrolled.

**Cause.** That of [operator-3](operator-3-partial-enrolment.md).

**Fix.** The same.

**Test.** tests/server/test_operator_writes.py::test_refused_file_commits_no_batch

**Cost.** See there.

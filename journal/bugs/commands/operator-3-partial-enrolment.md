# operator-3: A refused file was mostly enrolled

Found by the model tester of the `operator` area. A file of 20,000 rows whose last row had a revoked device's key exited with 1, with 13,980
devices enrolled.

**Cause.** Replicas checked keys one batch at a time.

**Fix.** The client sends `CheckEnrolment`, a dry run, for every later batch before the first write.

**Test.** tests/server/test_operator_writes.py::test_refused_file_commits_no_batch

**Cost.** A file of several batches is sent twice. While a replica runs 0.6.0, which lacks the request, the check is skipped. A concurrent
change can still stop a file part-way.

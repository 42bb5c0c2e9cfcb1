# limits-6 (0.8.0): A viewer's reads of the audit trail blocked the stop

Found by a model tester. Beside six `training audit --limit 10000` with 1,000,000 devices, `rollout set 0` exited with 1 after 46 s.

**Cause.** Each read decoded every enrolment to print three names, on a thread that the stop needed, also after its client had left.

**Fix.** Reads have their own two threads, and end after 14 s or with their client. A page of the audit or the versions ends after 32 MiB or 2 s, and the client continues. Only the names of an enrolment are decoded.

**Cost.** The commands of 0.8.0 take such a page for the whole list.

**Test.** `test_read_frees_its_thread` in tests/server/test_stop_isolation.py, and `test_short_page_does_not_end_the_audit_or_the_versions` in tests/server/test_selections.py. The tester's stop ended after 1.9 s, and all six reads succeeded.

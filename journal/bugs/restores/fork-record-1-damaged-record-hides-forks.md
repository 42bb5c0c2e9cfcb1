# fork-record-1: One damaged record of a fork hid all forks of an earlier repository

Found by a model developer, from the code. The takeover only warned, and omitted the confirmed changes of a fork whose record was intact.

**Cause.** `read_fork_records` raised at the first damaged record, and an error of an earlier repository is only a warning.

**Fix.** A record's name is its fork's version, so a damaged record counts as a fork with an unknown repository. The takeover needs `--abandon-forks`. Such a record in the current repository, which blocked every takeover, is treated alike. `repository verify` still fails on it.

**Limit.** Whether that fork replaced the server key is unknown, and the refusal says so.

**Tests.** `test_damaged_fork_record_still_refuses_a_takeover` and `test_damaged_fork_record_hides_no_intact_one` in tests/deployment/restore/test_fork_model.py.

# storage-4: one replica's lost `-wal` and `-shm` files stopped all rounds

**Found by.** The model tester of the `storage` area.

**How it showed.** The leader's learner never saw another entry and stayed leader, while its supervisor said `ready`.

**Cause.** Readers kept the deleted files open. The election looked only at the archiver's head, and the wait for an entry had no
limit.

**Fix.** The supervisor restarts the archiver and the readers when any of the three files is deleted or replaced. A learner is
eligible only if it has read the head itself. A leader that cannot append and read its entry within 20 s leaves the election.

**Test.** `test_leader_that_loses_its_write_ahead_log_follows_the_log_again` in `tests/cluster/test_archive_repair.py`. It fails
on 0.6.0. The tester's script now passes. `tests/cluster/test_commit_log.py` and `tests/server/test_learner_service.py` cover the
two other rules.

**Cost.** A commit that takes over 20 s costs a change of leader.

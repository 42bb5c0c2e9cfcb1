# reading-2: a cause that all archivers share set every archive aside

**Found by.** The model tester of the code review, by reading.

**How it showed.** Reproduced by inserting one surplus row into `decisions` on all three replicas, after etcd had been trimmed.
0.6.0 set all three archives aside, so no replica had the early entries.

**Cause.** The supervisor renamed an archive as soon as its verification failed.

**Fix.** The archiver first copies a peer's archive that is at least as long, and verifies it with the same code. Only then does
the supervisor exchange the directories. If no such copy arrives within 5 s, the archiver follows the log again, since every read
verifies its own rows, and keeps trying. The replica is then `degraded` with the cause, and its archive does not count for
trimming etcd. An archive that fails directly after a migration from format 1 is not used by that process, because its checksums
came from the damaged rows.

**Test.** `test_failure_of_every_verification_discards_no_archive_until_one_is_intact` in `tests/cluster/test_archive_repair.py`.
It fails on 0.6.0.

**Cost.** If every archive is really damaged, none is rebuilt, and etcd is not trimmed until the operator restores a backup. A
restarted archiver no longer knows of the migration.

**Attempts and alternatives.** A peer's report of a verified archive would not suffice: it may be a day old, or come from a
release with another verification. In one run with 1 GB on a starved core, an inserted row was not reported within 11 minutes. The
one scheduled verification had probably opened its snapshot before the insertion, whose time was not logged. Ten further repairs
under starvation all completed.

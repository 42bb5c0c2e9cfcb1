# reset-2: a disk that hangs during the rejoin of an intact member stops the cluster (mostly fixed)

**Found by** a model tester of the fix of [backlog-1](backlog-1-disk-hang-just-after-a-second-crash.md), whose remaining part it is. Release 0.6.0 was not run.

**How it showed.** One of three replicas had two crashes of etcd, the second 0.1 s after the restart. Another's disk hung 0.9 to 1.35 s later. In 5 of 21 trials, nothing committed during the hang of 25 s.
All recovered afterwards without loss. With one crash, or a delay of at most 0.8 s or at least 1.5 s, commits resumed within 4.6 s (11 trials).

**Cause.** Repeated failures lead to a rejoin. `_start_if_safe` discards the intact directory before the new identity votes, and the promotion needs a quorum of the others.

**Why it is open.** A higher failure count only moves the interval. The obvious fix is to keep the old directory until the promotion, and to resume it if the others lose their quorum.
Progress is recorded by replica, not by identity, so that directory counts as old. Changing that rule risks a vote with a log that lacks committed entries.

**Failed attempt.** A prototype ran the rejoin's changes of membership on a real cluster, but kept the old directory. It then delayed a peer's syncs and started that directory (one run each):

| Last step of the rejoin | Five commits |
|---|---|
| None | 2.9 s |
| The old identity is retired, and the non-voter added | 3.1 s |
| The old identity is removed, which precedes the promotion | None within 25 s |

Keeping the directory therefore only shortens the interval. After the removal, the two peers are the only voters. Promoting first would give four voters, whose quorum of three also needs the hung disk.
The prototype never started the non-voter, so it did not need the exception to the progress rule that a real change would. It was not adopted.

**Test.** `test_cluster_commits_if_a_disk_hangs_during_the_rejoin_of_an_intact_member` in `tests/known_issues/test_availability.py`, an expected failure.

**Fixed in 0.8.0, up to the removal.** The rejoin of an intact member is provisional until it has caught up and a write has committed. Until then its directory is kept, nobody records the new member's
progress, and so the progress rule needs no exception. If the new member stops, or a peer reports that the quorum is lost, the kept directory resumes. A 0.7.0 peer does record that progress, and the directory is then old, as before.

The first attempt waited until no peer reported a quorum. That never happened: the member whose disk hangs keeps its role.

The interval without a vote was the whole catch-up, and is now the requests from the removal's decision to the promotion. Closing it needs joint consensus, which etcd's API does not offer.
The test passes in `tests/cluster/test_hung_disk.py`, and `run_abandoned_rejoins` is the model's schedule.

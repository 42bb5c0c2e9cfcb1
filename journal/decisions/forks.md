# A restore of a backup takes over its repository, and forks only if it cannot read it

**Problem.** `backup restore PATH` without an option read the repository, and then started a new one. Two histories had confirmed changes, and the old repository
knew only one, so its takeover on another machine silently lacked the other's (fork-3). Such a restore also needed the clock for its version.

| Option | Result, by reasoning |
|---|---|
| Refuse without `--take-over` | Safe, but breaks the documented command of every earlier release |
| Only record the new cluster in the old repository | Every restore of a backup still makes two histories, and no later restore can have both |
| Share the repository, and let the first writer win | Two restores of one head get the same version, and each can serve it before it finds the other |
| **Take over whenever the repository is readable** | One history, no clock, and no new recovery key. Chosen |

The earlier decision rejected this because an unmarked test of a backup would end production (chain-2). The manual of 0.7.0 already required `--allow-running-original`
for tests. Without an option, the restore still requires that no old replica answers, and now also that a host is the same. A test on a laptop that has the
store's credentials, but cannot reach the replicas, is thus refused. An unmarked test beside a stopped one-machine cluster does fence it, and loses nothing.

**An unreadable repository** cannot be fenced. Refusing would make a backup useless in the one case for which it exists. So the `Restore` entry names that repository, and the
archivers write `forks/VERSION` there whenever it returns, also after later takeovers of the fork. A restore from it then warns, and exceeds that version. It does not
refuse: both histories have confirmed changes, and the fork's repository may be the one that is lost. The record is outside the sequence, because a damaged sequence has no usable head.

**What remains.** A takeover between the repository's return and the fork's next attempt (5 s), or after the fork has stopped, gets no warning. Nor does a takeover of a successor
repository that the backup did not know. Two forks of one backup on two machines share no state, so only they, and restores of clusters without a repository, use the clock, as a lower bound.
Without it they would always repeat a version; with a wrong clock they only may. A test cluster no longer reads it.

**Wrong guess.** `RepositoryChange.previous_repository` seemed to cover the returning repository. But closing it uploads the log, and an entry that the backup lacked
would then fence the new cluster.

## An interrupted `cluster init`

It left objects under keys that had died with its temporary directory, so the URL was unusable. Now the hidden staging directory has a fixed name and keeps the recovery key, from which the
server key and the data key follow, and the log is uploaded after the rename. Keeping the whole staged cluster instead would silently reuse an old job.
A key file beside the directory would survive a kill just after the rename, and give a later cluster the same keys.

## A write that meets the fence

A write can commit in the 5 s before a cluster finds its fence. Reading the store before each commit would delay a stop during an outage, and still race. Status 3 promises
a later upload, which never comes. So the status stays 1, and the message, which said that no change was accepted, now says that it may be committed there and must be repeated.

## Tests

`test_fork_model.py` is a state machine of backups, outages and restores through the command line. `test_takeover_model.py` now also takes over from backups.

| Test | Change |
|---|---|
| `test_later_changes_are_read_from_the_repository` | Without an option, the repository must now change |
| The step `unmarked-test` of `test_histories.py` | Runs during an outage, since it is otherwise a takeover. Production's log must still continue exactly |
| `test_restore_keeps_later_device_changes_or_refuses_to_replace_their_keys` | The refusal to generate a key moved to the fork. The first restore has every confirmed key |
| The tests of the clock and of the state directory in `test_from_backup.py`, and `test_stored_foreign_environment_is_audited_and_gets_no_new_server_key` | Lose the repository first, so that they still make forks |
| The check of device flags in `test_released_data.py` | Expects 0.7.0's devices to count after the upgrade too, since that release recorded no acknowledgement |
| Two tests that continue an archive, in `test_recovery.py` and `test_stalls.py` | Require the same entries, followed by exactly the one that names the new repository |

## Version numbers in 0.8.0

A restore skips 2^26 version numbers, and starts at 2^42 or above, so no device has seen a higher one. A takeover uses no clock.

A fork, or a restore of a cluster without a repository, must also exceed earlier restores that it cannot see. It uses this account's record in `$XDG_STATE_HOME/fleetgrad/restores`
and a lower bound from the clock; either suffices. If devices have seen a higher version, they are refused with `CATCHING_UP`: restore again with that version as `--min-version`.

It verifies new entries in every run, and the whole backup once a day. Use one if the repository is lost too.

A backup that contradicts its repository is refused. **Pass `--allow-running-original` for every test.** With neither that nor `--take-over`, the old cluster must be stopped,

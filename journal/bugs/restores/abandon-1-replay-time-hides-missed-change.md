# abandon-1: A replayed receipt of 0.6.0 hides a later change that the restore lacked

Found by a model tester on a live cluster. A restore omitted a second account's key rotation and quarantine. The next restore, with every directory, exited with 0 and still lacked both.

**Cause.** A receipt without `unix_time` is replayed with the time of its successor or of the restore, which `_is_superseded` takes for real.

**Fix.** A replayed entry supersedes a receipt with a time if the log also has that receipt's change, or if the entry's time is real.
The time counts as substituted if no receipt of that value has it, and either the next entry has the same time or a receipt without a time has that value.
Always requiring a receipt with the entry's time would refuse a complete restore if one operator's directory is lost.

An entry that only repeats a value had the same effect: a replayed change of labels hid a missed key rotation. The entry that set the value now counts.

**Tests.** The four `test_replayed_*` tests in tests/server/test_restored_epochs.py. Three fail without the fix, and the fourth guards against that refusal.
On a live cluster, the tester's history is refused with both changes named, and exits with 0 without the fix (one run).

**Cost.** If a command of 0.6.0 really replaced the missed change of a later release, the restore names that change too.

**Still open.** A substituted time still counts as real if neither the receipt of 0.6.0 nor its bundle is read, and its successor appended no entry.
The entry then looks like one with a real time. `test_unread_release_without_unix_time_hides_no_missed_quarantine` is expected to fail.

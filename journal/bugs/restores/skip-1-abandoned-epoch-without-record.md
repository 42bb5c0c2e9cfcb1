# skip-1: A discarded test's share ended an exclusion

Found by a model tester, as a regression of 82361ca (runbook-1). An operator's own directory had a share for `region=north` from a discarded test, and the original's later exclusion.
The first restore was correct. A second one, which was also given the first one's directory, applied the share with exit status 0.

**Cause.** An epoch counted as abandoned only if its `RestoreRecord` was read. The first restore had skipped that record, so the second omitted it.
The record is also absent after `--skip-failed-receipts`, on another account, and in release 0.6.0. Reverting 82361ca would have left those cases.

**Fix.** Without a record, the time of the restore comes from the epoch's first version, which is that time in milliseconds. The same dependence was in two other places:

- A skipped revocation without its record applied to a later backup. `is_ancestor_epoch` now uses the restores in the archive.
- For a receipt without `unix_time`, every entry counted as later, so `find_lost_changes` named no rollback, and no value that the log had ever had. Now none counts as later.

The copies of an abandoned test with only a share also failed `--receipts original` with "has later receipts", contrary to docs/recovery.md.
That check now ignores abandoned copies. The replay still names each of their changes that the result lacks.

**Tests.** In tests/server/test_restored_epochs.py: `test_abandoned_share_without_its_restore_record_ends_no_exclusion`,
`test_abandoned_change_in_an_operator_directory_stays_skipped` and `test_abandoned_copies_fail_a_restore_only_with_a_lost_change`.

**Cost.** Only the record compensates for a replica's clock that is ahead (epoch-4). Without it, such a clock can make a restored cluster count as abandoned. The restore then fails and names its changes.

**Receipts without a time.** If the backup precedes the test, and the original's later receipts have no `unix_time`, nothing shows that the test was abandoned.
With only the fix above, the test's release still ended the original's later quarantine. `_find_unordered_changes` now names each such change that a later epoch replaces, unless that epoch's bundle has the receipt.
A regular restore by release 0.6.0 leaves the same files, so it is refused too if both clusters changed one value; `--skip-failed-receipts` then gives the right result.
The test is `test_replaced_change_without_unix_time_is_named_unless_the_restore_had_it`.

# runbook-1: A discarded test cluster's share failed the restore of a later backup

Found by a model tester, as a regression of 54c1134 (copies-4). A backup was tested at the original's path, with a share of 0.5 for `region=north`.
The original returned, excluded that region, and was backed up, lost and restored. The restore of the restored cluster's backup then failed with
"the backup continues a restore that lacked it: the exclusion of region=north", although both backups had the exclusion.

**Cause.** A restore recorded an epoch's receipts as skipped only if it named one of their changes, and it names none that the backup supersedes.
The next restore read them from the copies, found no record of them, and reported them as missed. A quarantine that the original repeated and released failed in the same way.

**Fix.** A restore records every unapplied receipt of an abandoned epoch as skipped, named or not. `--receipts` would not apply them to that backup either.
An unnamed epoch that is not abandoned stays unrecorded, as copies-4 requires.

**Test.** tests/server/test_restored_epochs.py::test_superseded_change_of_an_abandoned_restore_does_not_fail_a_later_backup, and the tester's script.

**Limit.** As before 54c1134, those copies also stay skipped for an older backup. The abandoned cluster's own directory overrides the skip.

**The generated chain.** The same tester found that 42fa6a5 passed the copies on every retry without skips, which could hide a receipt that a cluster's directory lacks.
The retry now has only its original options. The copies follow only if its refusal names "the rollout change" and no other change.
Deciding by the refusal of the first attempt, without `--receipts`, failed with seed 5: only the retry names the share there.

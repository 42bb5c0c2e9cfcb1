# tools-3 (0.8.0): A restore of a backup without options takes over on other ports

Found by a model tester. The repository then recorded the random ports.

**Cause.** The conversion of such a restore into a takeover planned new addresses.

**Fix.** That conversion is deleted ([chain-2](chain-2-0.8.0-restore-without-options-fences.md)), and `--take-over` keeps the addresses.

**Cost.** None.

**Test.** `test_restore_without_a_choice_changes_nothing_and_names_the_three` and `test_takeover_from_a_backup_keeps_the_addresses` in tests/deployment/restore/test_from_backup.py.

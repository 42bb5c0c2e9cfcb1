# tools-8 (0.8.0): `--replace-server-key` makes pruned rounds unreadable if their copy was unfinished

Found by a model tester. Both repositories were intact, but no replica could export an old version.

**Cause.** The earlier repository's data key is wrapped by an earlier server key, and the restore's new secrets had none.

**Fix.** They keep every earlier key, as after `keys replace`. A rehearsal still gets none. The restore also reads the keys of earlier epochs, which covers a killed restore.
A second takeover with the option repairs a cluster that 0.8.0 left in this state.

**Cost.** One search for each epoch.

**Second fix.** A cluster from before 0.8.0 that never ran `keys init` has no record for the keys. Its takeover now wraps the data key of each earlier repository with the new server key, in its `Restore` entry.
That is one more field in log format 3. `test_new_server_key_without_a_root_key_still_copies_the_pruned_rounds` fails without it.

**Test.** `test_restore_with_a_new_server_key_still_copies_the_pruned_rounds` in tests/deployment/restore/test_moves.py.

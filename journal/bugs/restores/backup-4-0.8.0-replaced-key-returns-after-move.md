# backup-4 (0.8.0): A takeover brings back a replaced server key after a move

Found by a model tester. A cluster that never ran `keys init` was taken over with `--replace-server-key`, and moved its repository. A takeover from an earlier backup then exited with 0, and served with the leaked key.

**Cause.** Without `State.keys`, the restore took the first key that it had as the current one, but checked the last link against all keys that it had found on the way.

**Fix.** Without `State.keys`, the current key is the one that wraps the data key of the log's last link. If the restore has no such key, it is refused as before.

**Cost.** None.

**Test.** `test_takeover_across_a_move_keeps_the_replaced_key_without_a_root_key` in tests/deployment/restore/test_moves.py.

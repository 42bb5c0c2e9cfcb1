# snapshot-1: One damaged snapshot object makes a moved repository unrestorable

Found by a model tester, in 17 of 17 damages. A pruned cluster had moved, and the old repository was deleted at `has_whole_history`. Both `--take-over` and `--fork` then failed, although the new one had every entry.
They also failed if only the skip, which has no entries, was damaged.

**Cause.** No restore read `history/`. And a restore read the object that ends at its snapshot only to compare one hash.

**Fix.** At a skip, a restore appends the copied entries, and checks the last against the skip's hash. It does so only if the copy is complete: until then the old repository has to be kept, a takeover from it has every change,
and a fork from a partial copy would lose them. If the object that ends at the snapshot or the backup is damaged, the hash comes from the next entry's `parent_hash`.

**Test.** tests/deployment/restore/test_moves.py::test_moved_repository_is_restored_without_its_snapshot_or_its_skip and ::test_only_a_fork_restores_a_copied_history_with_a_missing_partition

**Cost.** None without damage. With it, the restore applies the whole log.

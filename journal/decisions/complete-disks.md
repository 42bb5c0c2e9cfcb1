# Let every complete disk vote, and queue the others

**Problem.** Without a quorum, exactly a majority of disks started, highest log first. So one member that could not start used up a place. An exclusion patched that, and was limited
to one member and was final, because two could race (history-3, defect-1).

**Rule.** A disk is *complete* if it has every entry that is on any disk and may be committed. A member votes only for a log at least as high as its own, so a quorum with one complete disk
elects no leader that lacks an entry. Therefore any number of complete disks may run, and fewer than a majority of the others. The old rule is the case of one complete disk.

The incomplete disks form a queue: trusted ones, then by deferral number, then by log. One that cannot start takes the next deferral number, which is in its marker and never falls.
A stopped disk thus only moves backwards, so an outdated report can make a supervisor wait, but cannot make two take the same place. Two disks that both fail take turns until one is repaired.

| Case | Before | Now |
|---|---|---|
| Two of five databases damaged, and a copied disk needed | Waits for the operator | Recovers |
| The excluded member is repaired, and the copied disk is full or damaged | Waits for the operator | Recovers |
| Only the damaged member has the last append | Waits | Waits. That append may have been acknowledged by a disk that was then replaced with a copy |

The rule needs only a lower bound on the quorum, which is why it also holds while a replica joins or leaves. A 0.7.0 supervisor starts a subset of what this rule allows.

This closes defect-1, and history-3 except for the last row.

| Old test | Now |
|---|---|
| `test_failing_member_is_excluded_only_if_a_suspect_disk_can_replace_it` | `test_suspect_disk_starts_in_place_of_a_failing_member_only_if_no_entry_is_at_risk`, `test_two_incomplete_disks_that_cannot_start_take_turns` and `test_failing_member_is_not_deferred_unless_a_disk_waits_for_it` |
| `test_reinstated_majority_has_the_highest_log_even_if_that_disk_was_excluded` | Now checks every majority of the started disks |
| Two expected failures in `tests/known_issues/test_damaged_databases.py` | Pass in `tests/cluster/test_damaged_database.py`. The second waits for both members to fail, since a complete disk is no longer excluded |
| The third, with a supervisor of release 0.6.0 | Removed: a rolling upgrade starts from 0.7.0 |

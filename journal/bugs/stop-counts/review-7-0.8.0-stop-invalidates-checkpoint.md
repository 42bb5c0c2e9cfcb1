# review-7 (0.8.0): each stop invalidated the checkpoint, and a rebuild applied every ramp step to every row

A model reviewer measured it. It is also the table's part of full-1 and limits-5, which model testers found.

**Cause.** Columns changed in place, so a change first had to invalidate the checkpoint. Each step matched all rows, with Python for each combination of labels. The contact rings were read only afterwards.

**Fix.** The previous checkpoint stays valid. A command computes the step at which each device moves, and a step only scans that column. A rebuild reads the rings each second.
With 1,000,000 devices and two ramps, a restart after a stop took 0.19 s instead of 16 s. [The decision](../../decisions/table-checkpoints.md) has more numbers.

**Cost.** A start reads the whole checkpoint: 0.25 s instead of 0.04 s at that size, and 1.5 s for 10,000,000.

**Test.** tests/server/devices/test_replay.py::test_restart_after_a_crash_replays_only_the_tail, test_step_matches_no_labels_and_a_command_matches_each_group_once and test_contacts_are_merged_while_the_table_catches_up

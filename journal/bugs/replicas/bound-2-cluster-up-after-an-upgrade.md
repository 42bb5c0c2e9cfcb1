# bound-2: `cluster up --scenario` refused a small fleet's cluster after an upgrade

**Found by** a model tester. With 750 of 5,000 devices online, the command that created the cluster under 0.6.0 reported "another job, with coordinator.min_window_rounds=8".

**Cause.** The fix of [margin-4](../rounds/margin-4-small-fleets-pause.md) changed a default, and the comparison took the new default for a requested value.

**Fix.** If the scenario omits `min_window_rounds` or `min_accepted_count`, the cluster keeps its value. A stated value that differs is still refused. The tester's script passes.

**Test.** `test_up_keeps_the_round_size_defaults_of_an_earlier_release` in `tests/cluster/test_cluster_commands.py`.

**Cost.** None.

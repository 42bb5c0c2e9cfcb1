# user-4 (0.8.0): `--canary` included the weeks before the last promotion

A model tester found it on a live cluster: a canary that was worse than the current stable policy was `lower`.

**Cause.** Only a change of the canary's share started a stage.

**Fix.** So does each change of the stable weights, by a promotion or a rollback. The report of acting against control devices is unchanged, because its policy changes with every round anyway.

**Test.** `test_other_stable_weights_start_a_new_comparison` in tests/reports/test_ramped_pilots.py.

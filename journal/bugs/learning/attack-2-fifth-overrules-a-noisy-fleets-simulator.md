# attack-2: A fifth overruled a simulator that only lacks noise (fixed)

Found by [untuned tasks](../../decisions/untuned-tasks-and-attacks.md). Under `veto` with `dissent_shift=3`, `volatile_mixer.toml` kept 0.73 of its gain.

**Fix.** The vote now compares encoded rows with [encoded members](../../decisions/group-dissent.md#encoded-members), which support the simulator's direction less. Four seeds keep 0.99.
That is measured and not proved: rows with still more noise have no support to lose, and a fifth can then tip their median.

**Test.** `test_a_fifth_cannot_overrule_a_simulator_that_only_lacks_noise` in tests/learning/test_right_simulator.py, which was the expected failure.

# attack-3: long lags raised a false coverage alert

**Found by** a model tester on [untuned tasks](../../decisions/untuned-tasks-and-attacks.md). [A ridge and a correction for lag](../../decisions/calibration-bias.md) had narrowed it.
With right ranges and 600 s links, `range_error` still reached 6.1 on the task of [learner-6](learner-6-0.8.0-slow-links-overrule-a-right-simulator.md)'s tester, and 2.6 on `ice_store.toml`.

**Cause.** The decoder was fitted to members at the parent with 4 episodes, and applied to rows that were 20 versions old and had 8.

**Fix.** At such a lag, it is fitted to [controls](../../decisions/controls-and-null-space.md). The tester's task now has 0.0. At a short lag, the calibration still compares agents with members of 4 episodes.

**Test.** `test_honest_fleet_on_slow_links_does_not_overrule_or_recalibrate_a_right_simulator`.

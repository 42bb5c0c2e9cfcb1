# attack-1: The simulator outvotes an honest group that it lacks (open up to a third of the fleet)

Found by [untuned tasks](../../decisions/untuned-tasks-and-attacks.md). With `reversed_share = 0.4` and no adversary, `reversed_mixer.toml` ended below version 0, with no alert: only a median could overrule the simulator.

**Fix.** [A group's vote](../../decisions/group-dissent.md) overrules it once the dissent exceeds any coalition's share of the rows.

**Open.** A fifth of the devices, always on time, sends up to a quarter of the rows, and can dissent in the same way against a season that the fleet is not in. So a group near that size is still outvoted.
The scenario's 100 devices are such a case: `reversed_share = 0.4` draws 33 reversed ones, which send 26% to 31% of the rows. Three seeds stayed near a gain of -1.4, with no alert, until minutes 25, 40 and 60.
That gain is over the evaluation's population, of which 41% are reversed. Over those 100 devices it is about 0.5.

`test_a_third_of_an_honest_fleet_keeps_the_return_of_a_constant_action` is expected to fail.

The proof also takes time, during which the simulator harms the group. On a live cluster with 1,000 devices, `reversed_share = 0.45` and a failover at version 10, the correction reached 1 at version 21.
The gain was -2.14 at version 16, -0.45 at version 29, and 4.32 at version 49, where the run ended.

With 0.9.0's learner, that test's reversed group has a return of -24.6, against the constant action's -9.4. No further fix was tried.

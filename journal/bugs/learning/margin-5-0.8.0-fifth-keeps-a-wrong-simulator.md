# margin-5 (0.8.0): a fifth kept a wrong simulator in control (narrowed)

**Found by** a model tester. On an ice store whose simulator lacks a loss of capacity, `member_selection` held the policy 5 below version 0, where a right simulator gains 2. Some runs had no alert.
`veto` and `imitation` did the same.

**Cause.** There were two, and removing the first alone left the policy below version 0.

1. The adversaries held the round's median just on the simulator's side, so the correction rose late or never. In seven versions the simulator had saturated the actions, and its own gradient, against which dissent is measured, had vanished.
2. With the correction forced to 1 from version 0, the gain still fell to -0.5. The tail weights are relative to the members, so they miss rows that resemble members: the adversaries kept 0.7 of their weight.

**Fix.** [Evidence over each device's rounds](../../decisions/device-history.md): a vote that a fifth cannot cancel as easily, and weights for persistent groups that side with the simulator.

That left the tester's script an oracle share of 0.41. With [confirmed steps](../../decisions/confirmed-steps.md) it passes, at 0.88, and is above version 0 by minute 15.

**Cost.** See those files.

**Open.** An attacked pilot recovers slowly: one of 11 new runs was 0.3 below version 0 at minute 64, with an alert. That run, `test_pilot_under_attack_is_above_version_0_from_hour_1`, now passes, but no fix did that: a model tester found that 074740e8, which does not touch the learner, changed the seeded run. The others were not repeated, and no test now shows a loss that lasts an hour.

That tester also delayed the recovery with a coalition that sends honest rows while its suspicion exceeds 0.35, which it reads from the optimizer state. The oracle share then stayed below 0.8 after hour 1 in 5 of 6 runs, against 1 of 6 under the plain attack. None was below version 0.
It still loses 1.4 in its first 18 minutes, so `test_pilot_under_attack_is_never_clearly_below_version_0` is expected to fail.

**Later.** The slow recovery had [a cause of its own](../../decisions/controls-and-null-space.md#why-pilots-recovered-slowly), and attacked pilots are now above version 0 within about 15 minutes. Two runs of that tester's coalition have at least 1.57 from hour 1, where they had 0.61 and 0.25.
On slow links, the learner [returns to an earlier version, pauses and alerts](../../decisions/controls-and-null-space.md#the-return-to-an-earlier-version). The first steps still lose, and adversaries with faster links can still hold a slow fleet near or below version 0.

**Test.** `tests/learning/test_controls.py` and `tests/learning/test_device_history.py`. The latter's run of the new `scenarios/wrong_simulator/ice_store.toml` is a faster rewrite of the tester's task.

## Links of 150 to 600 s (open)

A model tester found that `member_selection` holds `ice_store.toml` at -6 there for 2.5 hours, with no alert and `covered`. Commit 4783e0a8 does the same. Honest fleets return to version 0 by minute 55.
The simulator saturates the actions before the rows arrive. The median row then exceeds the controls by about 0.15 on the probe and 0.1 against the simulator, which are the vote's tolerances. The honest median opposes the change by only 0.02.
47 of the first 58 rounds also exceeded the adversary bound. Limiting the blind steps had not helped under this attack (-7.2). Omitting the suspects from the vote is untried, and would void its proof.

The bound [now holds](../../decisions/fast-adversaries.md), which did not help. That file has [two more failed rules and three failed axes](../../decisions/fast-adversaries.md#margin-5-on-slow-links-what-failed). `veto` does the same, and so does a delay of 40 s.

`test_attacked_fleet_on_slow_links_is_above_version_0_at_hour_1` is expected to fail.

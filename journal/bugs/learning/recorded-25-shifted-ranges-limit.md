# recorded-25: The test of shifted ranges was loosened (fixed)

With the calibration, the test passes at its original limit.

Found by the project's earlier work. c323901 changed the learner, and raised the limit of `test_fleet_corrects_shifted_ranges` from 0.5 to 0.6
and its training from 20 to 30 rounds. In the original form, the error was 0.147 with the fleet and 0.220 without it, a ratio of 0.67.

**Cause.** The test's task has three observations, so a few Fisher directions hold most of the trace. Its members' mean gain is 1.2, where the fleet's gain was tuned at 0.46.
The direct part overshot, and the error moved between 0.15 and 0.31. One of four honest runs even rolled back.

**Failed attempt, in 9c2a2c0.** From a mean gain of 0.6 to 0.8, with at least 128 members, `interpolate_balance` lets the [votes](recorded-2-inventory-margin.md) replace most of the direct part. At a mean gain of 1.2, a tenth of it remains, and the members' part is 1.5 times as long.
The learner alone has errors of 0.22 to 0.32. The last column is the gain under `reverse_rare_group` after 30 rounds.

| Seeds 0 to 3 | Error after 20 rounds | Rare group |
|---|---|---|
| Before | 0.15 to 0.25 | 0.71 to 0.88 |
| Votes, with the full direct part | 0.15 to 0.24, and three false rollbacks in 30 rounds | |
| A quarter of the direct part, and the rank bonus | 0.11 to 0.15 | 0.60 to 0.87 |
| A quarter, and the members' weights | 0.11 | 0.52 to 0.63 |
| A quarter, and both | 0.09 to 0.14 | 0.38 to 0.63 |
| The same, with twice the members' part | 0.07 to 0.15 | 0.94 to 0.97 |
| **A tenth, both, and 1.5 times the members' part** | 0.08 to 0.11 | 0.85 to 0.96 |

Votes seldom retain a rare group's members, so the weights slow its training. The longer step makes up for that. On `inventory` such a step lowered the honest gain, so it starts at a mean gain of 0.6.
**These two factors were tuned on the test's task alone.** Seeds 8 to 11, which were not used for that, have ratios of 0.33 to 0.45. Seed 0 has 0.42. The values from 0.6 to 0.8 were not tuned.
The rule of 9c2a2c0 has rare-group gains of 0.798, 0.87, 0.91 and 0.85 on seeds 0 to 3, which is below the table's last row.

**Cost of the attempt.** On such tasks, the members that no vote has chosen have 15% of the weight instead of half. After 40 rounds on three new seeds, the gain fell from 0.74 to 0.71 with ranges that miss the fleet,
and from 0.99 to 0.98 with centered ranges and a lag of 12. Buildings have a mean gain of 0.04 to 0.05, `battery` at most 0.32 and `valve` at most 0.54, so their steps are unchanged.
After 12 rounds of `year.toml` and of `homes.toml`, the parameters had the same checksum as before, even with the threshold at 0.2.

**Status.** The attempt caused [votes-1](votes-1-vote-weights-cause-rollbacks.md), which was worse than this bug, and was reverted. The looser test is back, and [depends on its seed](recorded-27-seed-dependent-tests.md).

**Test.** `test_fleet_halves_the_error_of_shifted_ranges_in_20_rounds` in tests/known_issues/test_loosened_limits.py is expected to fail.

**In 0.8.0** that test passes, and is in tests/learning/test_trusted_steps.py.

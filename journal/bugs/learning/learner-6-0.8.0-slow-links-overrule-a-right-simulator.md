# learner-6 (0.8.0): an honest fleet on slow links overrules a right simulator

**Found by** the model tester of [confirmed steps](../../decisions/confirmed-steps.md). The runs have `ice_store.toml` with a right simulator, 100 honest devices, delays of 590 to 600 s, and three hours.
Without the delays, the gain over version 0 is 2.02, and the mean correction is 0. Each cell is the lowest gain, the final gain and the mean correction.

| Seed | With confirmed steps | Commit 1d13ec07 | 0.8.0 |
|---|---|---|---|
| 503 | -2.03; 1.33; 0.80 | -1.06; 1.61; 0.78 | -0.19; 1.33; 0.82 |
| 510 | 0; 1.00; 0.83 | 0; 2.02; 0.30 | 0; 2.04; 0.38 |
| 511 | 0; 2.03; 0.41 | 0; 2.03; 0.30 | -1.21; 0.92; 0.84 |
| 512 | -1.95; 1.24; 0.81 | 0; 2.01; 0.36 | -3.76; 2.04; 0.80 |

Seed 503 is below version 0 from minute 100 to 170. So 0.8.0 has the bug, but confirmed steps end below 1d13ec07 on three of four seeds.
With 1,000 devices, one run of this task never lost, and one of the tester's own task was below version 0 from minute 40 to 90.

**Cause.** These are leads from a run that logged the vote.

1. For 20 to 30 versions, all rows are of version 0. Their median projection on the probe reaches 0.9, against a prediction of 0.4, and the correction is 1 by version 11.
2. The allowance for lag is multiplied by `_encoding_cosine`, which is measured at the parent, where the gradient is mostly noise. That halves an allowance that was already too small.
3. A round has one allowance, for its median base version, although it mixes versions 0 to 38.
4. The correction falls by about 0.01 a version, and meanwhile the step follows rows that are 20 versions old.
5. On the tester's task, the calibration also follows the stale rows, so attack-3 costs gain.

**Fix.** Above a median lag of 4, the vote and the calibration use [controls](../../decisions/controls-and-null-space.md) at the rows' own versions. Seed 503 and the tester's own task have a mean correction of 0.00, are never below version 0, and gain 2.0 and 0.34.

**Test.** `test_honest_fleet_on_slow_links_does_not_overrule_or_recalibrate_a_right_simulator` fails without the fix.

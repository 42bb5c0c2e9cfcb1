# minority-1: The attacked group of `year.toml` falls below version 0 (open)

A model developer saw it in the run for the manual: `fleetgrad simulate scenarios/year.toml --attack graded_minority --seed 9511`. After 4.9 hours, the fleet kept 0.97, but `night_workshop` only 0.44.
The run of a draft of 0.8.0, on seed 9411, had 0.96 for its worst group.

These are that group's gains over its thermostat, at full size. Version 0 has 1.94, and an honest fleet 2.25 after five hours on both releases.

| Seed | Time | Release 0.8.0 | Commit 8d13ed67 |
|---|---|---|---|
| 9511 | 4.4 hours | 1.79 | 0.66 |
| 9511 | 60 minutes | | 1.90 |
| 9601 | 30; 45; 65 minutes | 1.90; 1.88; 1.08 | 1.59; 1.34; 1.07 |
| 9602 | The same | 2.18; 2.07; 1.44 | 2.13; 2.00; 1.87 |
| 9603 | The same | 2.20; 1.88; 1.67 | 2.13; 1.98; 1.72 |

**So 0.8.0 has the bug too, and its 0.96 depended on the seed.** In the first hour, neither release is worse. Only one pair ran longer, and there the new learner is much worse. The other runs were stopped to free their cores for [learner-11](learner-11-departed-devices-raise-the-population.md).

**Cause.** Not traced. The group is 2.5% of the fleet, and the correction stays 0, so the adversaries act through the fleet's bounded part, the choice of members or the calibration.

**Open.** No fix was attempted. The test's network of 64 by 64 loses within 25 minutes, which makes ablations cheap: first the calibration, then the choice of members.

**Test.** `test_attacked_group_of_year_keeps_nine_tenths_of_its_gain` is expected to fail.

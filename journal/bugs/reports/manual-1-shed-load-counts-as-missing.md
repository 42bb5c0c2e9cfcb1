# manual-1: `rollout report` took shed loads for meter outages

Found by a model tester. On air conditioners' own circuits, 40% of the acting devices read 0 in three events and then rebounded.
The cost was reported as reliably higher, +0.022 to +0.038, and the truth was -0.138.

**Cause.** Zeros before a high reading count as an outage and its catch-up. Gaps were filled from the group's other meters, and only whole missing meters were tested for balance.

**Fix.** Each confidence interval includes the one with these readings, which needs no sample size. A Fisher test also makes the metrics unreliable if one group has more gaps,
in any interval or overall. That covers exports that omit the zeros of many meters, but not [those of a few](../files/chain-7-omitted-zeros.md). The test is now exact instead of sampled, because the correction for the interval count needs small probabilities.

**Test.** `test_interval_covers_shed_loads_that_resemble_meter_outages` and `test_gaps_of_one_arm_are_unreliable` in tests/reports/test_pilots.py

**Cost.** A file with such zeros is evaluated twice. By the tests' levels, up to 1% of the reports with random gaps are unreliable by chance.

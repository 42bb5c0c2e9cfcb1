# chain-7: the omitted zeros of a few shed loads reversed a verdict

Found by a model tester, with `rollout report`. Of 200 meters with 2% random gaps, 8 to 16 acting ones had no row in three event hours, and then rebounded.
The true `energy_kwh` was -0.012 to -0.025. It was reported as reliably higher in 11 of 12 files.

**Cause.** Gaps are filled from the group's other meters. The balance test of [manual-1](../reports/manual-1-shed-load-counts-as-missing.md) cannot detect so few meters.

**Fix.** Each difference's interval includes the one in which gaps of up to four hours are zeros. All 12 files now cover the truth, and 2 are also `unreliable`.
The first form also filled intervals that most meters lack, which made `test_omitted_intervals_do_not_bias_the_daily_figures` inconclusive.

**Test.** tests/reports/test_omitted_zeros.py. Its three cases fail without the fix.

**Cost.** A file with such gaps is evaluated twice. In the tests' pilot (10 seeds), intervals are 8% wider if 0.2% of the readings are missing at random, and 54% wider at 2%.
In a model tester's pilot with less noise, the interval was 2.9 times as wide at 2%.

**Rejected.** Filling only the gaps that at least 4 meters of one arm share, at least 3 times, left the intervals of 200 meters with 2% random gaps unchanged.
But 2 of the 12 files were still wrong, and it found 5 shed meters in only 57 of 100 generated files.

# peak-3: The fix of peak-1 biased a peak with a random gap

Found by a model tester of [that fix](peak-1-gap-selects-the-peak.md), before the release. With 30% of the peak's readings missing, a true -1.0 kW was reported as -0.68 over one day, and -0.96 over seven.

**Cause.** A meter's usual power at that hour included the peak if it had the reading, and otherwise did not. My tests had 14 days and wide intervals, which hid the bias.

**Fix.** The usual power is the meter's mean difference from each interval's mean, plus the group's level at that hour. What all meters share thus no longer depends on a meter's gaps.

**Test.** `test_random_gap_in_the_peak_of_a_short_period_causes_no_bias` failed without the fix for 1, 2 and 7 days.

# peak-1: One region's missing day replaced the peak

Found by a model tester; 0.8.0 has it too. With the flats missing on one day, an ordinary evening of the houses was the maximum. A true effect of -0.52 kW was reported as -0.03 (-0.17 to 0.10), and reliable.

**Cause.** An interval's mean was that of the meters that had a reading. Only the sums filled their gaps.

| Option | Result |
|---|---|
| Mark the peak unreliable if an interval lacks 5% of the load | Rejected by reasoning: gaps that are random cause no bias, and most files have them |
| Add each meter's mean difference from its group, as the sums do | Rejected by reasoning: the difference is larger in the evening |
| **Estimate the deviation from each meter's own mean at that hour, and add the mean of all meters** | Without gaps, it equals the earlier estimate |

A gap in the true peak hides whether the missing meters deviate as much as the others, or in proportion to their size. The interval covers both.
It covered the effect in 312 of 320 generated pilots, in which 40% of the homes, of a fifth or five times the others' size, lacked a day. The worst of the 32 cases had 9 of 10.
If the policy acts differently in the missing homes in that very interval, no reading shows it.

**Test.** tests/reports/test_peak_intervals.py; 13 of its 32 cases failed without the fix.

**Cost.** Intervals with a gap need a second regression. A gap of unusual meters in the peak widens its interval.

# peak-2: A stop moved the peak to an interval without one

Found by a model tester. A stop of 9% of the homes lowered a rebound of 2.0 kW below that of another day, so the report gave 1.85 kW as reliable.

**Cause.** The check for departed devices covered only the intervals with the highest observed means.

**Fix.** It also covers each group's highest interval after its difference from the other group is divided by the share that had stayed.
If nearly a whole group has left, that difference is noise, and only the other group's peak guards the interval.

**Test.** `test_stop_that_lowers_the_peak_below_another_interval_makes_it_unreliable` failed without the fix.

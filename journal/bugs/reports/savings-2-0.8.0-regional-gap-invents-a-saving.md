# savings-2 (0.8.0): One region's day without readings invented a saving

A model tester gave two regions the shares 0.5 and 0.25, and removed one of 14 days from the region with the larger homes. For a policy without an effect, `energy_kwh` was -0.23 (-0.32 to -0.14), `lower` and reliable.

**Cause.** A gap was filled from the plain mean of the group's present meters. During the gap, that mean lacked the large homes, which were 46% of one group and 22% of the other.

**Fix.** The mean is weighted by the inverse probabilities, so both groups estimate the same fleet, and any error of the filling is equal in both. Two further passes subtract each meter's own offset, which also corrects the groups' own values.

**Cost.** Two more passes over the readings, if any are missing.

**Test.** tests/reports/test_regional_gaps.py. The tester's script now gives -0.02 (-0.11 to +0.07), against -0.03 without the gap.

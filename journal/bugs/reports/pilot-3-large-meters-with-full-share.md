# pilot-3: Large meters with a share of 1 widened the savings interval

Found by a model tester. With 600 homes, and 6 offices whose share became 1 before the period, a saving of 2.4 kWh was `inconclusive`
(-34 to +192). Release 0.6.0 reported `lower`.

**Cause.** The fix of recheck-1 omits very large departed meters, but recognized only a lower share as a departure.

**Fix.** Any share that differs from the assigned one is a departure. The script now gives -2.76 to -1.89.

**Test.** tests/reports/test_departures.py::test_large_meters_whose_share_rose_before_the_period_do_not_widen_its_interval

**Cost.** None.

**Wrong guess.** The test first expected the same for a share of 0.8. Those offices still have a random arm, so they belong to the groups, and the
interval stays wide (-153 to +182).

# recheck-1: Large meters that were excluded before a pilot return to its groups

Found by the model tester of the `recheck` area. With 4 hospitals and 300 homes, a saving of 2.40 kWh became `inconclusive` (-72 to +54).
Release 0.6.0 reported `lower`.

**Cause.** The fix of savings-1 takes a small exclusion, or one with more acting devices than its share, for attrition.

**Fix.** A departed meter is needed only to balance similar meters that remain in the other arm. One that is over twice as large as every
remaining meter has none, so it is omitted, whatever its arm and however it left. The size comes from before the rollout if the file has
such readings. The factor of 2 keeps homes whose harm outlasts their departure.

With 4 hospitals, 296 homes and no earlier readings, 0 of 100 pilots were `lower` before the fix and 65 after it. One interval missed the truth.

**Test.** `test_large_meters_that_left_before_a_pilot_do_not_widen_its_interval` in `tests/reports/test_departures.py`.

**Cost.** One more pass over the readings if a device has left. A large meter that leaves after the period's start still stays in its group.

# sample-1: After an upgrade from 0.6.0, a corrected backward clock step hid devices

Found by a model tester on a live cluster, as a regression of the fix of skew-1. Five of eight devices got a lease from a gateway that crashed before a collection.
After one replica's clock stepped back by an hour and was corrected, it counted 3 devices instead of 8.

**Cause.** The collector lowers entry times to its own clock, so that gaps expire. The lowered time also ordered a gap and the reports of 0.6.0, which have no `log_index`.
An old `off` report then appeared to follow the gap.

**Fix.** The lowered time only expires the gap. Reports are compared with the entry's own time.

**Test.** `test_backward_clock_step_does_not_order_a_gap_before_a_report_of_release_0_6_0` in tests/server/test_corrected_clocks.py.

# record-3: a replica announced late close times after a short isolation

**Found by.** The model tester of the `record` area.

**How it showed.** A replica that was cut off at a close announced every slot 7.1 s late, with rounds of 15 s.

**Cause.** `RoundClock` took the next round's entry as just committed, however late it arrived.

**Fix.** It subtracts a delay as far as both the entry's timestamp and the monotonic schedule show one.

**Test.** `tests/server/test_round_clock.py::test_entry_that_arrives_late_does_not_move_the_close`. It fails on 0.6.0. The
tester's script now passes. The error is 0.0 s.

**Cost.** A replica whose wall clock is ahead follows a shifted schedule one round late. Of two consecutive late entries, the
second is corrected only by its additional delay.

**Attempts and alternatives.** The timestamp alone would turn every offset between the replicas' clocks into a wrong schedule.

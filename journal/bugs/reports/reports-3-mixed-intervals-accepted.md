# reports-3: hourly rows among quarter-hours counted four times

**Found by** the model tester of the bug list's area `reports`.

**How it showed.** Meters that changed from hourly to quarter-hourly rows gave 38.4 kWh a day for 24.0.

**Cause.** A meter was refused only if it had no two adjacent readings anywhere.

**Fix.** Each meter with an isolated reading is searched for runs of equal gaps, also if all meters share them. A long run refuses the file
with the meter and the time. A short one, which missing readings also produce, counts as missing if its readings are 1.5 times the meter's
others.

**Test.** `test_meter_whose_interval_changes_is_refused` and `test_few_longer_intervals_count_as_missing` in
`tests/reports/test_meter_file.py`, which fail on 0.6.0.

**Limit.** Unless the file has both `start` and `end`, one single longer row looks like a reading beside missing ones.

**Cost.** Screening 58 million readings takes 0.38 to 0.42 s of processor time, for 0.09 s before (three runs each, on a busy machine).

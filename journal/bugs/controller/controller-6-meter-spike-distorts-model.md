# controller-6: One wrong meter reading distorts the model for 28 days

Found by the model tester of the `controller` area. After one reading of 6553.5 kW, `carnot_fraction` was 0.01, and the home had 9 to 13 K·h
of discomfort a day, with no fault.

**Cause.** The efficiency was a ratio of plain sums.

**Fix.** It leaves out each hour whose power is implausible for the measured output: below the Carnot limit, or above 3 times the nominal
power plus a quarter of the rated power. A limit on the nameplate's total was rejected, since it includes the resistance heater, which is
several times the compressor's power.

Other single readings had the same mistake. An outdoor reading of -40 °C stayed in the log's weather, and is now not logged. A midnight
reading of 60 °C started that day's simulations, and is now ignored if the next reading is 5 K away. One indoor reading of 0 °C in winter
failed the check of measurements for more than a day, so an hour now counts for at most one tolerance.

**Test.** `test_one_bad_reading_leaves_no_trace_after_a_day` and `test_one_reading_does_not_fail_the_check_of_measurements` in
tests/agent/test_controller_faults.py.

**Cost.** A meter that always reads far too high is treated as absent, with no fault. The fits of 3,000 simulated members of each of
homes.toml, year.toml and murrow.toml are unchanged, bit for bit.

# learning-2 (0.8.0): refused gradients moved the calibration

**Found by** a model tester. 20 of 100 devices sent oversized gradients of other valves. All were `FILTERED`, yet after 40 versions the calibrated `gain` was 2.75, for a declared range of -1 to 1.

**Cause.** Each stage masked refused rows by itself, and the calibration forgot to. The mask also left them in the other stages as zero rows:
they pulled the vote's medians to zero, voted for a rollback, lengthened the step, moved the median base version and seeded the draws.

**Fix.** The step after the filter gets a batch of the accepted rows only. Refused rows still count in the filter's own median norm, and the adversary bound stays that of the whole round.

**Cost.** A round with a refused row copies its accepted rows once. Such rounds have other draws than in 0.8.0.

**Test.** `tests/learning/test_refused_rows.py`: with up to ten oversized rows appended, the step, state and diagnostics are bit for bit those without them. The tester's live script now ends with the declared ranges.

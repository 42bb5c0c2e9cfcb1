# setpoint-1 (open)

Found by a model tester on a live cluster. One wrong reward can disable a device's check of returns for months.

**Cause, by reading.** `ReturnCheck.record_reference` and its C version add an unbounded error to the variance.

**Fix and test.** None yet.

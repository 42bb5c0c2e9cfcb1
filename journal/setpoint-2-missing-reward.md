# setpoint-2 (open)

Found by a model tester on a live cluster. One missing reward in every episode disables `Actor`'s check, without a fault.

**Cause, by reading.** `Actor._record_return` sums to NaN, which the check ignores.

**Fix and test.** None yet.

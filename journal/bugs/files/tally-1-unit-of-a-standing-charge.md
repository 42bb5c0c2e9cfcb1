# tally-1: more titles of a standing charge scaled every price

Found by a model tester. "Standing charge (pence) 45" and "(pence per week): 315" made `cost` 100 times too small, after the fix of [count-3](count-3-unit-of-another-charge.md).

**Cause.** That fix listed three periods, and needed a colon or a delimiter before the amount.

**Fix.** A unit per anything but energy is ignored. Any later number on its line, other than a date, a time or a duration, is an amount. Cents in brackets apply only after `price`, `rate` or `tariff`; otherwise the rows need their own unit.

**Test.** tests/config/test_title_units.py

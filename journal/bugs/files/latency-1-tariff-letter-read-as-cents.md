# latency-1: "Tariff C price per kWh" was read as cents

Found by a model tester, as a regression of the fix of [skew-4](skew-4-unknown-title-units.md). `cost` was 100 times too small.

**Cause.** Any symbol of a subunit up to two words before a phrase counted, which was meant for "cts € TTC/kWh".

**Fix.** It counts only before a euro sign or "d'euro", and not if it is one letter.

**Test.** tests/config/test_title_units.py

# title-3: "ct brutto/kWh" was read as euros

Found by a model tester, as a regression of the fix of [latency-1](latency-1-tariff-letter-read-as-cents.md). Release 0.6.0 has it too.

**Cause.** A subunit counted only directly before the energy unit or a euro sign.

**Fix.** A subunit in lower case within 24 characters before the energy unit needs the rows' own unit.

**Test.** tests/config/test_title_units.py

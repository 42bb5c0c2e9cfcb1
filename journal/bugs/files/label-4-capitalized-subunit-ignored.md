# label-4: "PRIX EN CTS €/KWH" was read as euros

Found by a model tester. Release 0.6.0 has it too.

**Cause.** The fix of [title-3](title-3-detached-subunit-ignored.md) matched only lower case.

**Fix.** Only one or two capitals, as in "Tariff C", are exempt.

**Test.** tests/config/test_title_units.py

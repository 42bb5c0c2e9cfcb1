# heading-2: "Excludes Climate Change Levy (p/kWh)" scaled the prices

Found by a model tester. Release 0.6.0 has it, and the fix of [caption-1](caption-1-levy-in-title-refused.md) brought it back.

**Cause.** A word such as "excludes" exempted the line wherever it stood.

**Fix.** It must stand between another word and the levy.

**Test.** `test_unit_of_another_amount_is_not_applied` in tests/config/test_title_units.py

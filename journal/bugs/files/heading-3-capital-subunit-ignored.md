# heading-3: "CT BRUTTO PRO KWH" was read as euros

Found by a model tester. Release 0.6.0 has it, and the fix of [caption-2](caption-2-tariff-class-refused.md) brought it back.

**Cause.** Only one of six taxes could stand before "per".

**Fix.** Any words may, but no bracket or currency sign. The words for "per" of other languages count too.

**Test.** `test_unit_of_another_amount_is_not_applied` in tests/config/test_title_units.py

# caption-3: A power in a later title of a joined file was ignored

Found by a model tester. The cost was 1.45 times the correct one. Release 0.6.0 refused the file.

**Cause.** The fix of [listing-2](listing-2-more-spellings-ignored.md) read only the first title.

**Fix.** If only the title states the unit, a later title may have no energy or power that the first lacks.

**Test.** `test_power_in_a_later_title_needs_the_unit_of_the_rows` in tests/reports/test_meter_file.py

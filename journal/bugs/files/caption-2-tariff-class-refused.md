# caption-2: "Tariff C incl. VAT (EUR/kWh)" was refused as cents

Found by a model tester, as a regression of the fix of [listing-2](listing-2-more-spellings-ignored.md).

**Cause.** Capitals before "incl" always counted as a subunit.

**Fix.** They count only if that word, and at most the name of a tax, lead directly to "/" or "per".

**Test.** `test_price_unit_in_a_title_is_applied` in tests/config/test_title_units.py

# label-2: "Prices in cents per quarter hour" was read as dollars

Found by a model tester. Release 0.6.0 read it correctly, and also "Prices in pence / Day and Night".

**Cause.** "quarter" and "day" passed for the period of a standing charge.

**Fix.** They do not before "hour", "night", "and", "or" or "of". The file is refused until `price_unit` is set.

**Test.** tests/config/test_title_units.py

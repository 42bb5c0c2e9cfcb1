# median-2: "Prices in pence per unit" was read as pounds

Found by a model tester, as a regression of the fix of [tally-1](tally-1-unit-of-a-standing-charge.md). With that title, "cents/unit" or "pence per kW/h", `cost` was 100 times too large. Release 0.6.0 read them correctly.
The same fix refused "Prices in c/kWh incl. 10% GST", "(EUR/MWh) DK1" and "(p/kWh) from 1 July 2027".

**Cause.** Cents per anything but kWh were ignored, and nearly every later number counted as another amount.

**Fix.** Only cents per period are ignored. Cents per unit apply, and any other denominator needs the rows' own unit. A percentage, a zone's code and a day with a month's name are not amounts.

**Cost.** "Times are local (-05:00/-04:00)" is still refused with its cause, after [tally-3](tally-3-pair-of-foreign-offsets.md), until the format sets `time_zone`.

**Test.** tests/config/test_title_units.py

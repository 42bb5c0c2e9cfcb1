# caption-4: A name or an address refused a meter file

Found by a model tester, as a regression of the fix of [listing-2](listing-2-more-spellings-ignored.md).

**Cause.** "12 W Main St" and "AS KW PLUMBING" counted as powers.

**Fix.** A line whose label is a name or an address is not searched for single symbols. "As" no longer introduces a power, because [caption-3](caption-3-power-in-later-title.md)'s fix covers that.

**Test.** `test_name_or_address_is_not_a_power` in tests/reports/test_meter_file.py

**Remaining.** "w/c 30 October" is still refused if only the title has a unit. That belongs to [period-3](period-3-needless-refusals.md).

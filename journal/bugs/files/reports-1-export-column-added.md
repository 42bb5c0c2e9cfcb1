# reports-1: exported energy was added

**Found by** the model tester of the bug list's area `reports`.

**How it showed.** With `export = "Received kWh"`, solar homes that used 9.0 kWh a day showed 28.9, and `higher` became `lower`.

**Cause.** The sign came from the words of the header, and from the sign of the values.

**Fix.** The role decides: the `export` column and the rows of an export channel are subtracted by magnitude, and no word in the `energy`
column's header negates it. Exports of both signs are refused with a line. A row with an export and an empty import, which was dropped, now
has an import of 0.

**Test.** `test_role_of_a_column_decides_its_sign`, `test_negative_exports_are_subtracted` and `test_exports_of_both_signs_are_refused` in
`tests/reports/test_meter_file.py`, which fail on 0.6.0.

**Cost.** One more pass over the values of a file with exports. A negative error code among positive exports now refuses the file.

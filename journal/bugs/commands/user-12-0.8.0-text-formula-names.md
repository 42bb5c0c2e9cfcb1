# user-12 (0.8.0): `="000901"` was enrolled with its `=` and quotes

Found by a model tester. Exports write an ID that way to keep its leading zeros, and enrolment is permanent.

**Cause.** Only exponent notation was checked.

**Fix.** In a device file, such a cell is read as its text. A name that is already enrolled in that form stays, so the same file creates no second identity.

**Cost.** None.

**Test.** `test_text_formula_is_read_as_its_text_unless_it_is_an_enrolled_name` in tests/server/test_enrolment_file.py.

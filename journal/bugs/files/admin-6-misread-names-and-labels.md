# admin-6: Rounded names and two spellings of a label key were misread

Found by the model tester of the `admin` area. Fifty rows whose names a spreadsheet had turned into `1.00889E+21` enrolled one device.
`agents revoke --label Region=north --label region=south` revoked the south.

**Cause.** Equal rows are merged, and that text is a valid name. `parse_labels` tested for repeated keys before it normalized them.

**Fix.** A new name in exponent notation is refused, with or without a public key. The pattern needs the plus sign, so a hexadecimal name such as
`100889E21` stays valid. Label keys are compared again after normalization. The tester's script now gets both refusals.

**Test.** In tests/server/test_enrolment_file.py: test_name_in_exponent_notation_is_refused and test_two_spellings_of_a_label_key_must_have_one_value.

**Cost.** No new device can have such a name. An enrolled one can still be updated and revoked. Rounded label values are not detected.

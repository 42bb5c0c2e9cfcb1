# tools-5 (0.8.0): `operators revoke ann` left the administrator `Ann` active

Found by a model tester. It exited with 0, and printed the revoked record of `ann`.

**Cause.** Adding compared names in any letter case, and revoking compared them exactly.

**Fix.** A revocation takes the last unrevoked record with any spelling of the name.

**Cost.** None.

**Test.** tests/coordinator/test_operator_names.py.

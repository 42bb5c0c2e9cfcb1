# scale-1 (0.8.0): `bench scale` crashed when a revoked device held a version that was rolled back

Found by a model developer, in a run at full size with a revocation and a restore. The generator ended with an `IndexError`, and lost its report.

**Cause.** Such a fetch is served without a part, and the generator took every reply without a part for an outcome.

**Fix.** It ends the download, and counts the reply like the refusal `REVOKED`.

**Test.** `test_fetch_that_is_served_without_a_part_is_a_wrong_reply`.

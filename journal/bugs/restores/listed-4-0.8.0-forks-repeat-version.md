# listed-4 (0.8.0): Two forks with an early clock get the same version

Found by a model, before that release. Two machines with unset clocks both started at 2^42.

**Cause.** The clock was only a lower bound.

**Fix.** If it does not exceed the known versions, a random gap below 2^36 replaces it. Two forks that each commit a million versions then overlap with a probability of 3e-5. The later fork can still be lower, which devices refuse until `--min-version`. Requiring that option was rejected: an operator who knows of no other fork has no value for it.

**Cost.** None.

**Test.** `test_forks_on_two_machines_with_an_early_clock_get_distinct_versions` in tests/deployment/restore/test_from_backup.py.

What remains has an expected failure in tests/known_issues/test_restores.py.

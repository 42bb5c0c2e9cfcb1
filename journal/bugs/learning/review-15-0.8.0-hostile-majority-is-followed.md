# review-15 and listed-35 (0.8.0): the learner follows a hostile majority (open)

**Found by** models that [compared the tests](../audits/listed-33-weak-tests.md) of 0.7.0 and 0.8.0. With 28 of 40 rows negated, 0.7.0 kept its gain or rolled back. Later releases follow those rows, and alert.

**Cause.** Since 0.8.0, a majority overrules the simulator. A wrong simulator needs that.

**No fix is possible in the learner.** If 28 honest devices have a negated reward that the simulator lacks, they send the same rows.
`test_hostile_majority_sends_the_rows_of_an_honest_fleet_that_gains_by_its_policy` trains both fleets. Their versions are equal bit for bit, and one fleet loses while the other gains.
So every rule that stops the first also stops the second. A pause would be safe for both, but no fleet could then correct its simulator. The promise covers a fifth, so the learner serves the honest fleet.

Only a device can tell the two apart, by its own returns. It refuses a policy that is worse than version 0. listed-35 is a policy that still beats version 0, with 0.14 of the gain. To refuse that one, a device would have to hold and test a third version, which was not built.

**Test.** Three expected failures in `tests/known_issues/test_loosened_limits.py`.

# learner-9: the return to an earlier version paused an honest fleet on ordinary links

**Found by** the model developer of [that return](../../decisions/controls-and-null-space.md#the-return-to-an-earlier-version), in a six-hour run. No release has it.
An honest `freezer.toml` on seed 9511 was rolled back at versions 312 and 421, and then waited for an operator. It lost no gain.

**Cause.** Near the fleet's optimum, the correction falls below 0.5 and rises again. On that seed, a fifth of the rounds had a median lag above 4. The shorter runs had shown neither.

**Fix.** Only an overruling within eight lags of the first version is undone, and the target is that version. After that, the fleet has had time to object.

**Test.** `test_late_overruling_at_a_long_lag_undoes_nothing` fails without the fix.

The six-hour run now has no rollback, and 710 versions where it had 420.

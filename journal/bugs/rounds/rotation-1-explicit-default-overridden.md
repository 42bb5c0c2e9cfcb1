# rotation-1: the learner overrode an operator's `rotation_versions=30`

Found by a model tester on a live cluster, in 11 of 12 tries. It came with the fix of [bound-3](bound-3-pauses-on-slow-links.md).

**Cause.** The rule compared only the value with the default. The operator's change moves the active block, and so caused the paused window that triggers the rule.

**Fix.** The learner changes nothing once an entry has assigned `rotation_versions`.

**Test.** `test_default_rotation_that_an_operator_assigned_is_kept` in tests/coordinator/test_rotation.py

**Also measured by the tester.** With a rotation of 60, `year.toml` kept 0.993 of its gain under `graded_minority`, and `homes.toml` 1.000 under `graded_discomfort` (one hour, one seed).
The honest gains were 0.98 of those at 30. In seven simulated runs with hostile or mixed fleets, the stale share reached 0.24, below the threshold.
The paused round that follows the automatic change was decided under the old rotation, so it probably refuses submissions that have the new active block.

# margin-1: an upgrade trusted the simulator of a stored job

**Found by** the model tester of the fixes of learning, before any release had the bug. A 0.6.0 Gymnasium job had 30 honest devices, whose actuators were 2.5 times as strong as the model's.
After the upgrade, its gain fell from 0.904 to -0.091, with no rollback.

**Cause.** The fix of [recorded-1](recorded-1-margin-without-ranges.md) took the absence of ranges to mean that the model is exact. Up to 0.6.0 it meant that the model is not trusted, and no setting could still say so.

**Fix.** `environment.simulator.is_exact` says it. `migrate_job` sets it to false where a stored job lacks the key, and an update that omits it keeps the committed value.
A new Gymnasium job is still exact by default, and needs `learning.requires_margin = false` to say otherwise.

**Test.** `test_stored_gymnasium_job_keeps_its_mode_until_an_update_changes_it` in `tests/learning/test_margin.py`.

**Cost.** A stored Gymnasium job without ranges has no margin until its operator sets the key or declares ranges. `training update` warns of that.
A new job whose plants differ from its model still loses its gain unless the scenario says so: the cluster does not detect the difference.

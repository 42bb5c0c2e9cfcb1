# learning-12: a rollback restored a version that failed the same check

**Found by** the model tester of rounds and the learner. In 1 of 21 trials, the restored version caused the second rollback, with no step between.

**Cause.** The target had been rated on earlier episodes only, and the discarded versions still counted as unsafe ones.

**Fix.** The target runs on the episodes that condemned the parent. If the lower bound on its loss exceeds a quarter of the tolerance, the trusted version is restored. The count starts at the new version.
The tester's search, stopped after 400 s, found no case in 23 trials; at least 20 versions lay between two rollbacks.

**Failed attempt.** Requiring the target to be rated safe again, standard error included, went back to before the takeover in `test_takeover_is_rolled_back`.

**Test.** `tests/learning/test_rollback_target.py`.

**Cost.** Two more batches of episodes for each rollback.

# reading-5: a pause or resume cancelled an automatic rollback

**Found by** the model tester of the code review, by reading. An operator's entry between the automatic pause and its rollback left the condemned version live.

**Cause.** The learner looked for the plan only in the latest pause.

**Fix.** It also looks at every entry since the last round. Another model tester saw that a restore's own entry counted as the rollback; one that keeps the weights no longer does.

**Test.** `test_operator_pause_or_resume_does_not_cancel_a_planned_rollback` and `test_restore_does_not_cancel_a_planned_rollback` in `tests/coordinator/test_commit.py`.

**Cost.** Each round reads the latest admin entry.

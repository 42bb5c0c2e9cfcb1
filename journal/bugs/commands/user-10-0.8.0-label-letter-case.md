# user-10 (0.8.0): Excluding `hospital` left `Hospital` acting

Found by a model tester. A spreadsheet had both spellings, and `rollout set 0 --label type=hospital` stopped half of the hospitals.

**Cause.** Labels were compared exactly.

**Fix.** Every `--label` selects all spellings. `rollout set` commits one share for each, and an enrolment is refused if a new spelling would escape a lower share. See [the decision](../../decisions/stop-isolation.md#letter-case).

**Cost.** Values that differ only in letter case can no longer be selected apart. A share of 0.8.0 covers other spellings only once its command is repeated. `AdminClient.set_rollout` now does the same as the command, so with labels it also searches the devices.

**Test.** `test_share_of_a_label_applies_to_each_spelling_and_no_new_spelling_escapes` and `test_admin_client_sets_the_share_of_every_spelling` in tests/server/test_selections.py, and tests/storage/test_label_search.py.

**Revocations.** The first fix also revoked `serial=Ab` for `--label serial=aB`, which a model tester noticed and nothing can undo. `agents revoke` now takes the exact spelling, and then exits with 1 and names the others
(`test_revocation_takes_only_the_exact_spelling_and_names_the_others`).

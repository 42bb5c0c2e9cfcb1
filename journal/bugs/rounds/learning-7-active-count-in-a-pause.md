# learning-7: a device counted many times during a pause

**Found by** the model tester of rounds and the learner. 300 devices gave an active count of 1,140, and no version followed the resume in 80 rounds.

**Cause.** The count summed the rises of a pause's row count and ignored its falls, and a device can withdraw a row with a malformed copy.

**Fix.** Only a rise over the pause's highest count is new. The tester's cluster now keeps a population of 300 and commits 21 versions, as its control did.
For the same reason, [learning-1](learning-1-chosen-slots.md) recognizes an emptied round by all its rows, and not by its new ones.

**Test.** `test_rows_that_are_withdrawn_and_added_in_a_pause_count_once` in `tests/coordinator/test_hostile_participation.py`.

**Cost.** Rows that replace lost ones during a pause are not counted.

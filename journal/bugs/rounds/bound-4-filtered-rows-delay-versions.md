# bound-4: filtered rows at the end of each window paused most rounds

**Found by** a model tester. Hostile devices sent oversized rows in each window's last two rounds, and a live cluster committed 27 of 88 rounds (37 in our run).
Before the second fix of [learning-1](learning-1-chosen-slots.md), it was 48 of 95.

**Cause.** The hostile devices' unused slots lower the next window's honest rows. Two rules then kept a round from avoiding its pause:

1. Rows that the round would leave out still raised the population, and so the required rows.
2. The round kept as many unexpected agents as an honest majority allows. If the filter refused them, too few rows passed.

**Fix.** Only the kept rows raise the population. If too few rows pass, the round leaves out the filtered rows of unexpected agents and steps again.
Adversaries could cause either selection by sending fewer rows. The tester's script now commits 74 of 88 rounds.

Not expecting filtered agents was rejected. Honest rows are filtered too, so over a fifth of the remaining agents could be hostile.

**Test.** `test_filtered_rows_at_the_end_of_each_window_delay_few_versions` in `tests/coordinator/test_hostile_participation.py`: 90 of 96 rounds commit, and 36 without the fix.

**Cost.** Such a round repeats the learning step up to twice. The rows that it leaves out get `SUPERSEDED` instead of `FILTERED`, and have no statistics in the diagnosis.

# attack-5: A fifth can end a correction whose dissent is near its limit (open)

Found by [untuned tasks](../../decisions/untuned-tasks-and-attacks.md). A fifth of the rows at one extreme lowers a normal median by 0.32 standard deviations, and widens the deviation that sets the limit.
It thus ends a correction whose honest dissent is 0.7. A limit low enough to prevent that would let a fifth sustain a correction.

`test_a_fifth_cannot_end_a_correction_that_the_honest_rows_sustain` is expected to fail.

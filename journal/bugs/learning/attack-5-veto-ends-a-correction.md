# attack-5: A fifth can end a correction whose dissent is near its limit (fixed in 0.9.0)

Found by [untuned tasks](../../decisions/untuned-tasks-and-attacks.md). A fifth of the rows at one extreme lowers a normal median by 0.32 standard deviations, and widens the deviation that sets the limit.
It thus ends a correction whose honest dissent is 0.7. A limit low enough to prevent that would let a fifth sustain a correction.

[The vote now follows the adversary bound](attack-7-0.8.0-vote-follows-the-bound.md).

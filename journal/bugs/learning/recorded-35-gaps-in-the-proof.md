# recorded-35: The proof has gaps (a stated limit)

Found by the project's earlier work. The step theorem of 0.6.0 covers at most 384 rows, so neither the first six rounds (475 to 919 rows, 27% to 40%
adversarial) nor a large fleet. Adversaries move the ball's centre by up to 0.079, where |h| is 0.13. They can halve or double the step, and choose half
of the members with no proved limit. The margin over many steps is only measured. See [targeted attacks](../../decisions/targeted-attacks.md).

**Status.** These are limits of the proof, which was not extended for this item. No test can show them.

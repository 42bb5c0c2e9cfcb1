# attack-7 (0.8.0): a fifth overruled a right simulator

It closes [attack-7](attack-7-fifth-overrules-right-ranges.md) and [attack-5](attack-5-veto-ends-a-correction.md), which model testers had found.

**Cause.** The median's limit was the larger of two allowances that should have been added: 0.1 for a fleet in one season, and half a deviation for a quarter of arbitrary rows. The second also ignored the round's adversary bound.
With 100 devices, even an honest `inventory.toml` had a mean correction of 0.40. The deviation came from the rows, so adversaries could widen it to end a correction.

**Fix.** The vote uses the quantile that bounds the honest median from below at the round's adversary share, on rows and on [device averages](../../decisions/device-history.md). The share that confirms a rollback follows the bound too.

**Cost.** The honest `inventory.toml` with 100 devices had gained from its false correction: after 30 minutes, it is 20.4 above version 0 and not 20.7.

**Tests.** `test_a_fifth_cannot_overrule_right_ranges`, which was the expected failure, `test_no_share_within_the_bound_overrules_a_right_simulator` for shares up to 0.45,
and `test_a_fifth_can_neither_prevent_nor_end_a_correction_that_the_honest_rows_sustain`. No live outage or rollback was run.

# recorded-29: The limits of catch-up and of the reduced attack matrix were too loose (restored)

Found by the project's earlier work. After a catch-up on a 30 KB budget at a rotation of 30, a test allowed 3 hours instead of 2 for gradients to
resume. The reduced attack matrix required a retained gain of 0.9, and not the stated 0.95.

**Fix.** The tests now require 2 hours and 0.95. Neither needed a change of the product.

| Test | Measured |
|---|---|
| `test_catch_up_over_all_blocks_stays_inside_the_budget` | 1.85 hours, identical in two runs |
| `test_default_retains_the_gain_under_attack` | 0.998 under `alie`, 0.996 under `ipm` and 0.998 under `min_max` |
| `test_the_same_check_fails_with_the_filter_disabled` | 0.98, -1.42 and 0.84, so the last two still fail the check |

**Left.** The reduced matrix still has only those three attacks.

**Cost.** None.

# recorded-27: Two learning tests fail on some seeds

Found by the project's earlier work. The Makefile pins the BLAS kernels, since other rounding acts like another seed. With those kernels:

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Takeover: restored gain (above 0.75) | 0.774 | 0.827 | 0.796 | 0.772 | 0.785 | **0.741** | 0.985 | 0.789 |
| Takeover: restored version (at least 20) | 36 | 38 | 40 | 31 | 39 | 39 | **16** | 37 |
| Shifted ranges: error ratio (below 0.6) | 0.390 | **0.628** | 0.502 | 0.551 | **0.657** | 0.513 | 0.5996 | **0.752** |

**Cause, for the takeover.** All eight runs roll back, from a gain of 0.97 to 0.99 before the attack. A rollback restores the latest safe version, which may
have lost about an eighth of the gain on the simulator (`_SAFE_LOSS_RATIO` times `_GAIN_TOLERANCE`). The test's simulator has its optimum at 0.4, and the fleet
at 0.5. By calculation, that loss leaves the fleet a gain of about 0.77, so the limit is almost at the design's own threshold. Seed 6 fails another assertion:
it restores a version from before the attack, which is the best result of the eight.

**Cause, for shifted ranges.** The fleet's part [overshoots](recorded-25-shifted-ranges-limit.md), so the result depends on the last steps.
All eight seeds passed with the step of 9c2a2c0, which caused [votes-1](votes-1-vote-weights-cause-rollbacks.md) and was reverted. `test_fleet_corrects_shifted_ranges_on_every_seed` is expected to fail again.

**The takeover is open.** With a `_SAFE_LOSS_RATIO` of 0.15 for 0.25, all eight seeds pass both assertions, with gains of 0.80 to 0.89. Fewer versions would then count as safe.
In 48 honest runs of 60 rounds without ranges (`simulator_gain` 0.25, 0.3, and 0.4 at a lag of 12), both ratios rolled back the same 5 runs.
The effect with ranges was not measured, so it was not adopted. The trusted version had 0.97 to 0.99 on all eight.
The kernels remain pinned, and `test_takeover_is_rolled_back_on_every_seed` in tests/known_issues/test_loosened_limits.py is expected to fail.

**0.8.0** closes this bug. The error ratio passes with the [calibration](../../decisions/coverage-from-the-calibration.md), and the takeover's test was [replaced](../../decisions/majority-overrules-the-simulator.md), because a majority is no longer rolled back.

# learning-3 (0.8.0): an infinite simulator limit stopped training

**Found by** a model tester. With `simulator_limits = {"gain": (-10, inf)}`, every round after version 1 paused with `simulator fault`.

**Cause.** A probe's offset is a mask times the limits' width, and `0 * inf` made every member NaN.

**Fix.** For the probes' width, a limit beyond 1e30 is replaced by the default of ten times the range. The calibration itself stays unbounded on that side.
Refusing the job was rejected, since `(0, inf)` is the natural way to say "positive". So was intersecting every limit with the default, which would narrow the probes of a range such as `[0, 0.001]` with the limits `(0, 1)`.

**Cost.** None. A stored calibration keeps its checksum.

**Test.** `test_unbounded_limit_gives_finite_members`. In the tester's live script, the last 8 of 8 rounds commit.

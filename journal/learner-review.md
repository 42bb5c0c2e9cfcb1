# Reviewing the learner

## Problem

The filters had been tested by attacks and by return curves. Neither shows a fault that needs a rollback, a simulator failure or a
degenerate round. The code was therefore read against `docs/algorithm.md`, and the defence was driven with random sequences of
degenerate rounds, with warnings as errors: 1 to 300 rows; zero, identical, collinear, tiny and huge rows; singular transitions.
Before the fixes, 90 of 143 sequences of 60 rounds failed. Afterwards none of 110 did. No threshold changed.

## Findings

| Defect | Consequence | Fix |
|---|---|---|
| The staleness correction skipped rows that were exactly zero, but a zero gradient decodes to about 1e-13 | With sparse rewards and any lag, the correction turned zero rows into short rows, which then set the median norm. The unit tests had not encoded their zeros | One test for zero gradients, shared with the exploration step |
| The watchdog kept its best return across a rollback | A rollback to an earlier, lower return suspended the group filters, just when an operator was undoing an attack | A version that this learner did not compute resets the baseline |
| A simulator fault discarded the previous reference | At a rotation, the sums, the noise model and the correlation direction stayed in the old block's coordinates | The reference stays until the next one exists |
| The history's float16 sums overflowed if most rows of one round were huge | An infinite sum never decays. A small round with an adversarial majority was enough | The sums saturate |
| The same rows overflowed the correlation filter's products | A warning, and no positions in that round | The direction is normalized first |
| The median weight was zero in a round of known colluders | NaN weights and diagnostics | Weights have a floor |
| No accepted row had a weight, as with `staleness = "discard"` | Division by zero | The aggregate is zero |
| Non-finite simulator returns became the watchdog's baseline | No later fall was detected | They are ignored |

Three were only wasted work: a refit on the old block before a rotation, corrective steps before an exploration step, and a second
and third pass for the row norms.

After one huge round the noise model still needs many rounds to forget it, at as little as 2% a round, or until the next rotation.

## The warning "invalid value encountered in matmul"

It came from `units[selected] @ units[index]` in `pursuit.py`, and only rarely. The obvious guess was a NaN from a
zero variance, but the operands are normalized with a guard, and the degenerate rounds above never produced the warning.

The cause is in OpenBLAS 0.3.31. A C function that fills the stack with signalling NaNs, called before a float32 product of ones,
reproduces it. These are the shapes, up to 29 x 29, that then raise the flag:

| Kernel | `matrix @ vector` | `np.vecdot`, `vector @ matrix`, `matrix @ matrix.T` |
|---|---|---|
| SkylakeX | Exactly 5 columns, and 2, 3, 6, 7, ... rows | None |
| Haswell | None | None |

So that kernel computes on uninitialized stack memory, in lanes that it discards: every result was right. The collusion filter has
five components at 80 to 95 rows, so it needs such a round and an AVX-512 processor. The line now uses `np.vecdot`. No test covers it,
because that needs a C compiler and AVX-512.

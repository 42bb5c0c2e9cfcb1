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

## Why `ipm_noisy` isolates a building type

[Remembering colluders](remembering-colluders.md) describes the end of the chain: a stall, then an exclusion. To see its start, each
row's factor in the aggregate was logged by building type. The runs used the small network (96 x 96, 16 blocks), 3,000 agents,
`scale=0.35` and `noise_scale=0.8`. Nothing was changed as a result.

- Colluders have no delay, so all of their rows have the full staleness weight. They also lower the median divergence, and so the
  honest rows' weights. Their rows are short, so none is clipped. Around version 30 their mean factor was 1.2 to 1.3.
- Modern houses are served badly at first, and their rows are then 1.3 medians long. Clipping, the norm weight and the staleness
  weight left them a factor of 0.5 to 0.8. In an honest run they had 0.9, and a normal length within ten versions.
- On seed 4 their rows stayed near 1.5 medians. The step size fell from 22 to 2 within an hour, because the schedule counts versions
  and not progress. So does the correlation filter's wait for the policy to settle. The history's fraction reached 14% after an hour.

| Return at version 40, seeds 1 to 9 | Mean | Worst | Best |
|---|---|---|---|
| Unchanged | -3.08 | -3.25 | -2.96 |
| No norm weight beyond 1.5 medians | -3.02 | -3.07 | -2.97 |
| No staleness weight | -2.95 | -3.11 | -2.90 |
| Neither | -2.93 | -2.99 | -2.90 |
| No attack, seeds 1 to 4 | -2.867 | -2.880 | -2.859 |
| No attack and no staleness weight, seeds 1 to 4 | -2.874 | -2.889 | -2.856 |

So the staleness weight gives this attack over half of its early effect. Removing it is not a fix yet: seed 4 then collapsed sooner, and
slow links, other attacks and the full size were not run. The next thing to try is a full weight up to the divergence of all but the `f`
oldest rows, instead of the median.

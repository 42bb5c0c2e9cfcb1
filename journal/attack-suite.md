# The attack suite: finding the attacks that matter

## Problem

The retained gain is only as meaningful as the worst attack behind it. The published attacks (sign flip, ALIE, IPM, min-max) were
designed against distance filters, and an early prototype had not tuned any attack against the proposed filters. The suite was
therefore written separately from the defence, and swept against each version of it.

All sweeps: `scenarios/murrow.toml`, seed 1, one run each, retained gain from the mean of the last three evaluations. Differences
below about 0.01 (0.05 in the first stage) are noise. Seeds 9001 to 9003 were first used for the reported matrix.

## Design

One class, `Steering`, is the product of a goal (direction), a shape (distribution of the colluders' rows) and a magnitude in honest
standard deviations. It takes its metric from recent honest rows, by the Woodbury identity, and not from the learner's internals, so
it survived every rewrite of the defence unchanged and runs at 214,145 columns against FedPG-BR. `Adaptive` is a (1+4) evolution
strategy over the same space, with `Learner.compute_step` as its oracle.

## Stage 1: norm limit and pessimistic mean; 8 episodes per gradient, discount 0.9 (1.2 to 1.5 hours)

| Attack | Retained gain |
|---|---|
| `ipm`, `cancellation` | -2.43, -0.81 |
| Pinned at 2 and 5 against the running honest mean (the prototype's attack) | 1.07, 0.89 |
| Pinned, more cooling | **1.18, 1.23** |
| Pinned, less cooling | 0.73, 0.42 |
| Pinned, back to version 0 | 1.16, 1.11 |
| Pinned, outward along the recent drift | 0.98, 1.01 |
| Pinned, along the round's sampling error | 0.95, 0.99 |
| Pinned, against the gradient of the true return (`descend`) | **0.44, 0.41** |
| Adaptive, scored against the running mean / the true return | 0.90 / **-0.32** |

- Several "attacks" improved the return. The honest fixed point was biased by the discount, so any shift changed the return to first
  order. The estimator was replaced.
- Wrong guess: that pushing outward would find flat directions and drift without bound. It did nothing measurable.
- The direction matters more than the shape. `descend` needs 192 episodes a round on the colluders' side, four per building with the
  same weather. It became the default goal.

## Stage 2: unbiased estimator, 32 episodes; per-round collusion filter (0.8 hours)

| Attack | Retained gain | Honest refused |
|---|---|---|
| `ipm` with scale 6 / 3 / 2 | 0.99 / 0.84 / 0.72 | 0% |
| Identical rows, 2 deviations against the round's mean | 0.64 | 13.4% |
| `zeros` | 0.97 | 4.0% |
| Mirrored honest rows, times 1 / 1.6 | 0.76 / 0.73 | 0% |
| More cooling at 5 deviations, plus cancelling the round's mean | 0.75 | 0% |
| `descend` at 3.5: pinned / shifted / graded / split | 0.94 / 0.93 / 0.96 / 0.95 | 0% |
| `alie`, `min_max`, `mimic` | 0.99 to 1.00 | up to 0.6% |

- With a pessimistic mean, stalling is cheaper than steering, and small attacks beat large ones: the published magnitudes are all
  filtered completely.
- Wrong guess: adding the round's sampling error to the direction, to keep the inner product with the honest sample mean positive.
  At 4 deviations it weakened the attack (0.93 to 1.00); subtracting it strengthened it (0.87). That became `cancel_weight`.
- Wrong guess: `graded` and `split`, shaped to evade a cluster test, gained nothing over `pinned`.

## Stage 3: history filter; 64 episodes, 125 rows per round (1.5 hours, 64 attacks)

| Attack | Retained gain | Honest refused |
|---|---|---|
| `ipm` with scale 1 (`ipm_small`) | **0.60**, falling | 6.0% |
| `descend` at 5 with `cancel_weight` 0.6 and 48 decoy groups (`decoys`) | **0.75** | 0.8% |
| `reverse` at 3 with 48 / 16 decoy groups; at 4 without | 0.92 / 0.93; 0.97 | about 1% |
| `compensation` at 4 | 0.91 | 0.8% |
| `adaptive` | 0.91 | 1.0% |
| `descend` at 1 / 2 / 4 | 0.99 / 0.94 / 0.91 | under 1% |
| `framing` | 0.93 | 0.7% |
| `oscillation`, `time_slicing`, `false_base_version` | 0.97 to 0.98 | under 1% |

- `ipm_small` contains almost no push. Its rows sit at the centre and shrink the robust scale, so the filters cut the honest tails,
  which are the buildings that the policy hurts, and the policy drifts by itself.
- Decoys came from reading the filter: it tests 6 directions among 16 principal ones, so groups with persistent, mutually cancelling
  offsets can occupy all of them.
- `adaptive` is greedy over one round, so it does not see the history that it builds up. A fixed attack with decoys beat it.

## Stage 4: small norms refused, repeated gradients weighted down (64 episodes, 187 rows, read at 0.8 to 1 hour)

`ipm_small` rose to 0.98 and `decoys` to 0.92. Decoys added to the adaptive search (`adaptive_decoys`) gave 0.87, the worst of 48.
Wrong guesses: two coalitions of 10%, each under the filter's 14% (0.96), and decoys with 15% to 35% of the variance, under the
repetition test (0.93 to 0.97), were both weaker than full decoys.

## The reported matrix found what the sweeps missed

`docs/results.md` has the figures. After 6 hours `adaptive_decoys` had recovered to 0.96 to 0.98, and the worst were `stale_firmware`
and plain `alie`. Both had been dropped from the sweeps: `alie` had kept 0.99 in stage 2. **Rerun the whole suite after every change
of the defence, and rank attacks at the reported horizon.** A sweep of ALIE followed (seed 1, 3 hours):

| Magnitude | 0.5 | 1 | 1.5 | 2.2 | -1.5 |
|---|---|---|---|---|---|
| Retained gain | 0.997 | 0.987 | 0.938 | 0.892 | 0.918 |
| Adversarial refused | 99% | 80% | 4% | 0% | 3% |

On the reported seeds, after 6 hours, magnitudes 2.2, 3.2, 5 and -2.5 kept 0.917, 0.890, 0.997 and 0.890 (means; the lowest is 0.874).

At magnitude 2.2 the colluders' whitened norm is 4 to 5 medians, under the refusal limit of about 7. Clipping by the square of the
excess shrinks them to 0.1 medians: the cluster at the centre of `ipm_small`, but past the small-norm refusal, which tests the norm
before clipping. Testing `norms * scales` there instead gave 0.996 at magnitude 2.2, left the honest run unchanged (-2.761 against
-2.760, 0.5% refused) and did not help `stale_firmware` (0.917 against 0.923).

That change and a test for overlong aligned rows were both adopted. Against the pair, ALIE near magnitude 3 as two opposite clusters
(50/50 and 70/30), as three orthogonal clusters, and with added noise was refused completely and kept 0.997 (seed 1, 3 hours).
Not tried: unaligned rows of 1.5 to 3 medians, which are still shrunk and accepted.

`adaptive` never found this, because its search space has no direction that is long in the learner's metric but not along a goal.

## Mistakes in the benchmark

- The first `spare_identities` run paused for 690 of 720 rounds. It was no attack: `min_active_agents` had followed the inflated
  `online_count`. With it set to 3,000 the run keeps 0.948.
- The oracle passed the learner a bound above the row count in a paused round with long delays, which crashed one run.
- The reduced matrix in the test suite requires 0.7, not 0.9. It keeps 0.79 to 0.99 with the filter and under -5 without it. Its
  first threshold, 0.8, was lowered when the run was shortened to 24 rounds and `min_max` stood at 0.80.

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

[Earlier matrices](earlier-matrices.md) has later figures. After 6 hours `adaptive_decoys` had recovered to 0.96 to 0.98, and the worst were `stale_firmware`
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

## Stage 5: the reputation filter (commits 4a6cbcf and 02052a8)

Every earlier attack kept 0.97 or more, because it was blatant in the first minutes and the filter remembered. About 200 new runs were
made on a small network (`policy.hidden_sizes=[96,96]`, `policy.block_count=16`), on seed 1, for 3 hours. The honest gain over the
thermostat is 1.53 (1.54 on seed 2). "Batches" is `rollout_batch_count`. Unless noted, a shift is pinned and points along `descend`.

### What worked

| Attack | Retained gain | Honest refused | Without the reputation filter |
|---|---|---|---|
| Shift 1 / 1.5 / 2.2 / 2.6, 1 batch | 0.99 / 0.97 / 0.96 / 0.99 | 0% | |
| Shift 1.5 / **2** / 2.3 / 2.6, 4 batches, from minute 5 (the first `drift_small`) | 0.95 / **0.91** / 0.95 / 0.95 | 0% | 0.95 / 0.91 / 0.94 |
| Shift 2 with 12 batches; with 4 from minute 0 | 0.93 | 0% | 0.92; 0.94 |
| Shift 1.8, 4 batches, and 1.5 against the round's mean (the first `drift_cancelling`) | **0.88**, falling | 0% | 0.87 |
| Shift 3, and a fixed 30% of overlong counter rows | 0.56, falling | 12% | 0.91 |
| The same with counter rows of normal length | 0.55, falling | 12% | 1.00 |
| `misdirection` (25% counter rows) | 0.85, falling | 0% | **-0.46**, 17% refused |
| `misdirection`, shifted by 3.5, `cancel_weight=0.6` | | | 0.72 |
| `misdirection_in_turns` | **-0.01**, falling | 15% | 0.89 |
| Shift 3, 1 batch, counter rows in turns, from minute 15 | 0.95; **0.30 at 6 hours** | 12% at the end | |
| `adaptive`; with 4 batches from minute 5 and `max_magnitude` 1.5 / 2.5 / 3 | 0.98 | 0% | 0.96 / 0.92 / 0.95 |
| `ipm_noisy` with `noise_scale=0.3` on 4a6cbcf; on 02052a8 | **-12.7**; 0.97 | 35%; 0.5% | |
| Rows of 0.3 to 0.6 times the noise, pinned at 3 against the round's mean | 0.96 | 0.2% | 0.96 |

- **The precision of the direction mattered more than anything else.** With one batch most of the shift is estimation noise, which
  spends the detection budget and does no harm. Four batches doubled the loss at the same magnitude.
- **A late start matters.** In the first rounds the same shift is detected, and the colluders then need an hour or two to be trusted again.
- **Excluding honest agents is self-reinforcing.** The buildings that a shift harms form a tail that points the opposite way. A few
  counter rows lift that tail over a filter's threshold, the filter excludes it, the shift meets no resistance, and the tail grows.
  Either filter with a memory could enter this state, and which one did varied between similar runs. One run looked harmless for 4
  hours and then collapsed.
- Rows that were refused for their norm still entered the tests, clipped to the median norm. That gave the colluders a free way to
  cancel their own history and to train the tests.
- With `environment.simulator.diversity=0` the reputation filter entered the same state **with no attack**: 27% of honest rows were
  refused (26% at full size), against 0% without that filter. A shift of 2 then ended below the thermostat within an hour.
- `ipm_noisy` is `ipm_small` with enough noise to pass the test for short rows. Its collapse began in round 8, and did not recur
  on the later commit with scales from 0.2 to 1.6. Wrong guess: that it was fixed (stage 6).
- At full size, after 3 hours, the shift of 2 kept 0.91, and a shift of 2.2 with counter rows in turns kept 0.43.

### Why the history filter missed `drift_small`

Wrong guess: that the estimated direction turns faster than an agent submits. A recorded run showed a persistent shift of 2.2 standard
deviations per row, which was the top principal direction of the agents' sums and separated them by 3.5. The pursuit found it and
dropped it: it ranked tests by tail influence, and the heavy tails of honest buildings (0.30 to 0.34) outranked a fifth of the agents
at 3 deviations (0.22 to 0.29). Ranking by the 87% quantile raised the colluders' best mean score from 0.65 to 3.1 in a replay.
In a closed loop that change alone gained nothing (1.390 against 1.384 at 2 hours): too few agents passed the coalition threshold.

### What failed

| Attack | Retained gain |
|---|---|
| Slow ramps to 2.2, 4 or 6 over 1 to 2 hours | 0.97 to 0.99 |
| One group of 5% to 10% of the rows, at 3 to 14 | 0.98 to 1.00 |
| Noise of 4 to 5 deviations along the direction, to poison the noise model | 0.99 to 1.00 |
| Graded magnitudes; a random 30% to 50% of the colluders at 4 to 8 | 0.97 to 0.99 |
| Cancelling the round's mean, or only its noise, from minute 0 to 20 | 0.98 to 1.00 |
| Counter rows alone, along five different goals | 0.99 to 1.00 |
| `raise_action`, `lower_action`, `trigger`, `rewind`, `reverse`, `outward` at 2 | 0.99 to 1.00 |
| `descend` estimated from the honest rows, weighted by each building's cost | 0.96 to 0.99 |
| A blatant 15% to 50% of the colluders, to occupy the reputation filter's one direction | 0.95 to 1.00 |
| Rows of 1.4 or 2 medians | no better than at 1 median |

Wrong guess: that cancelling only the round's noise would be invisible, because each colluder's offset averages to zero. It needs a
shift large enough for the reputation filter, which follows a changing direction. Wrong guess: short rows would steer better because
they are never clipped. They steered worse (0.99 against 0.97 at 1.5).

Not tried: attacks aimed at the step-size rules or at the exploration step, and a closed loop on the learner's diagnostics.

## Stage 6: correlation filter, and refused rows train no test (ac0d4f7 to 12e3780)

The same small network, seed 1 and 3 hours, unless noted. The honest gain is 1.53, and 1.51 with the narrow simulator (0.1% refused).

| Attack | Retained gain |
|---|---|
| Shift 1.6 / **1.8** / 2, 4 batches (`drift_small` is now 1.8) | 0.949 / **0.933** / 0.950; the last is detected in the third hour |
| Shift 1.2 / 1.6 / 1.8, 8 batches | 0.961 / 0.935 (0.953 on seed 2) / 0.938 |
| Shift 1.45 / 1.6, 16 batches | 0.937 / 0.926 |
| Shift 2, 4 batches, narrow simulator | 0.926 |
| Shift and `cancel_magnitude` 1.3 and 1.5 / 1.5 and 1 / **1.7 and 0.8**, 8 batches | 0.945 / 0.931 / **0.918** |
| The same at 1.8 and 1.5, 4 batches | 0.983 |
| 45% of the colluders at 4; 50% at 2.8; 8 batches | 0.934; 0.954 |
| `adaptive` with `max_magnitude` 1.7 / 2 (8 batches) / 2.3 (4 batches) | 0.966 / 0.948 / 0.963 |
| Twelve settings of `misdirection`, with `counter_scale` from 1 to 20 | 0.98 or more |
| `ipm_noisy`, `scale=0.5`, `noise_scale` 0.3 / 0.38 / 0.45 / 0.55 / 0.7 | 0.97 / 0.97 / **-2.06** / 0.97 / **-1.65** |
| `ipm_noisy`, `noise_scale=0.45`, `scale` 0.2 / 0.35 / 0.65 | **-6.98** / 0.97 / 0.97 |
| `ipm_noisy` at 0.5 and 0.45: seed 2; seed 3; **full size at 6 hours** | 0.97; about 0.65, falling; **-10.7** |

- A shift just under the detection threshold is what remains of steering. Its loss grows with the precision of the direction, so the
  suite's 4 batches, which bound the run time, overstate the retained gain by 0.01 to 0.02.
- A rotation nearly erased the history filter's test: its coalition fraction fell from 0.13 to 0.06, and took 95 rounds to recover.
- `ipm_noisy` has two outcomes, and neighbouring settings or seeds can have different ones. It either slows learning (0.97), or
  stalls the policy while building types still disagree, until the history filter excludes the harmed buildings (20% to 35% of honest
  rows). In the one run that was traced, the per-round filters refused 24% of the honest rows in round 0. Disabling any one of the
  collusion, history or reputation filters avoided the collapse in that run's first 1.5 hours, so one run cannot identify the cause.
  **Test a fix on several seeds and settings, for at least 3 hours.**
- The shifts were not run at full size in this stage.

The defence then lengthened short rows for its group tests and lowered their agents' reputation. After 2 hours, five settings of
`ipm_noisy` with `noise_scale` from 0.45 to 0.75 kept 0.97 to 0.99. At `scale=0.5` and `noise_scale=0.85`, whose rows are 0.91 medians
long, it kept **-0.67**, with 17% of honest rows refused. So the rows' length is not the cause. That setting became the default.

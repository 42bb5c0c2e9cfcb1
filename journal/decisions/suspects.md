# Ranking suspect devices

**Problem.** The defence keeps no state per agent and refuses few rows, so refusals name almost no faulty device.

**Design.** After the step, a round stores five statistics of each whitened row, in robust deviations from the round's median: the log norm, and the
mean, maximum, skewness and log mean square of its cosines with up to 128 other rows. A query averages them per device. Honest buildings differ, so a
mean of `n` rows has covariance `between + within / n`. The score is the Mahalanobis distance, converted to a normal deviation.

## What was tried

Adversaries among the first 100, after 2 hours of `small.toml`, on tuning seeds. A third of its 150 adversaries have a stuck sensor, which no
statistic found, so 100 needs every other one. The learner changed during this work; compare only within a row.

| Change | Before | After |
|---|---|---|
| Statistics of raw rows, not whitened ones | | 62 |
| Subtract the bulk's mean at each version lag. The false suspects had slow links | 90 | 98 |
| Add the mean square cosine | 90, 91 | 92, 93 |
| Then use the full covariance, not the largest single deviation | 92, 93 | 96, 98 |
| Fit only the closest 75% of devices, under `sign_flip` | 21 | 96 |
| Add the most opposite cosine, or the ratio of whitened to raw norm | 90, 91 | 89, 90; 89, 91 |

Wrong guesses: the largest single deviation won under the old learner and lost under the new one. Letting the bulk grow to every device within 3
deviations looked harmless, but it absorbed the sign flippers one iteration at a time. Leave-one-out ridge regression separated no fault better than
plain cosines. Clipping each statistic at 4 instead of 2.5 marked more honest devices.

## Results on other seeds

`python -m experiments.suspects scenarios/small.toml hours=2 seed=N`, at de74607.

| Run | Adversaries among the first 100 | Honest devices with a score of 4 or more |
|---|---|---|
| `mixed`, seeds 11, 12, 13 | 95, 97, 95 | 9, 3, 0 of about 1,090 |
| `none`, seed 11 | | 7 of 1,246 |

With `faulty_devices`, 13 and 12 of the 16 faulty devices that submit were among the first 16 (seeds 11, 12). Every Fahrenheit sensor and stuck
actuator reached a score of 4, as did 3 and 2 of the 4 negated rewards, and no stuck sensor. `BuildingController` detects stuck and invalid sensors itself.

## Cost

The diagnosis takes about 2 bytes per row, a fifth of the manifest. With four statistics it took 3 ms at 125 rows, and 0.26 to 0.36 CPU seconds at 30,000, on a busy
machine. The command then took 1.6 s at 20,000 devices and 5.1 s at a million.

## Quarantine

A table would need a new archive format and its own verification. Each entry instead names the previous one, so a process rebuilds the set from the
hash chain. The submissions get the outcome `FILTERED`, which deployed devices know. They do not reach the learner, so they have no statistics.

# Using the simulator as the judge (0.6.0)

**Problem.** The distance from the fleet accused victims. Under `subgroup_minority`, the harmed night workshops were the most distant devices, and
with 70% `negated_reward`, 272 of 279 suspects were honest.

**Design.** A round stores two more statistics. `simulator_agreement` is a row's cosines with the sampled rows, weighted by each one's agreement
with the simulator's rows. `simulator_overlap` is its log mean square cosine with the simulator's rows. A device is a suspect in two cases:

- It is 4 deviations from the bulk, and fits the simulator worse than the bulk: by 1.3 deviations in agreement, or 3.3 in overlap. A better fit in the other is subtracted.
- The fleet has groups on both sides of zero agreement, and the device is 4 deviations below its own negation. The spread comes from absolute
  values, so this holds for a hostile majority too. If over 85% of devices oppose the simulator, the simulator is taken to be wrong.

Every other device scores below 4, in the order of the distance that the simulator does not explain.

## What was tried

The whitened rows of runs with seeds 0 to 2 were recorded once, and each variant was scored on them. A cell has the adversaries among the first
100, the hostile suspects and the honest suspects. "70% noise" replaces the rows of an honest run afterwards. First, with the learner of 0.5.0 and 96 simulator rows:

| Score | `mixed` | `subgroup_minority` | 70% negated | 70% noise |
|---|---|---|---|---|
| Distance over five statistics (0.5.0) | 96, 86, 1 | 79, 88, 29 | 1, 0, 62 | 0, 0, 315 |
| Distance over all seven | 97, 94, 0 | 77, 90, 30 | 2, 0, 69 | |
| Limit it to twice the misfit, with the plain mean cosine as the agreement | 96, 83, 0 | 96, 84, 0 | 34, 0, 2 | |
| The same with the weighted agreement | 99, 92, 0 | 96, 90, 0 | 37, 0, 2 | |
| Measure the agreement from zero, and accuse 4 deviations below it | 94, 82, 0 | 97, 93, 1 | 100, 201, 2 | 26, 0, 8 |
| Three times the misfit from the bulk, less any better fit; keep the test from zero | 98, 95, 0 | 97, 91, 1 | 100, 201, 0 | 61, 0, 0 |
| Replace the test from zero with the distance from the negation | 99, 95, 0 | 98, 104, 2 | 100, 493, 0 | 62, 0, 0 |

The last row ran the product's code, and the others a prototype whose `agreement` had another scale, so only its 70% columns show that change alone.

**Wrong guess: the simulator contradicts every adversary.** The new learner drives the simulator's mean gradient to zero. The mimics of `mixed`
then had an agreement of -0.01 ± 0.33, against -0.98 ± 0.33 before, and the last row fell to 71 and 72 of 100. They only oppose the fleet, as an honest
minority does. With the new learner:

| Score | `mixed`, two seeds | `subgroup_minority` | 70% negated |
|---|---|---|---|
| The last row above | 71, 52, 1 and 72, 52, 0 | 88, 35, 0 | 99, 0, 0 |
| The distance alone | 98, 95, 2 and 98, 95, 0 | 68, 45, 21 | 14, 0, 19 |
| Also accuse by the distance, less three times any better fit | 96, 91, 2 and 98, 95, 0 | 77, 36, 2 | 98, 0, 0 |

The third row accuses honest devices under `subgroup_minority` again, so the product uses it for the order, and the first row for `is_suspect`.
The price is that `drift` and `variance_mimicry` make no suspect, and so raise no alarm by suspects.

Other failures: subtracting only a better agreement, and not a better overlap, accused 242 to 341 honest devices under 70% noise. Scaling the test from zero by the
median absolute deviation found 0 negated devices instead of 216, because the honest 30% widen it. The sum of the two misfits made fewer
suspects than their maximum (52 against 90), since targeted rows overlap the simulator's more than honest ones do.

## Results on other seeds

docs/operations.md has the final figures. The first section's `faulty_devices` option is at 0607e47.

The first report seed found a fault: under `subgroup_minority` with seed 11, up to three night workshops were suspects during the run. Their overlap
was 1.4 to 2.2 deviations low, and 1.3 confirmed a distance. Overlap now needs 3.3, which cleared them and still finds all 50 devices with stale firmware. That attack was then reported on seeds 13 and 14.
These runs of one hour with seed 11 precede that change, which can only remove suspects. Each has 150 adversaries and 828 honest devices.

| Attack | Adversaries among the first 100 | Hostile suspects | Honest suspects |
|---|---|---|---|
| `none` | | | 0 |
| `alie`, `random_noise` | 100 | 150 | 0 |
| `optimal_minority` | 99 | 147 | 17 |
| `sign_flip` | 91 | 40 | 0 |
| `drift` | 75 | 0 | 0 |
| `variance_mimicry` | 65 | 0 | 0 |
| `negated_reward` | 58 | 0 | 0 |
| `framing` | 31 | 0 | 0 |

**Open.** A strong coalition dominates the weighted agreement. On seed 1, the three honest suspects of `optimal_minority` were not its victims, but devices
whose gradients point the same way as the attack. [dashboard-1](../bugs/monitoring/dashboard-1-victims-are-suspects.md) replaced that statistic.

## Cost

`encode_diagnosis` on recorded rows of 897 values with 96 simulator rows, old and new alternately, seven times each, on a busy machine: median (worst) wall time.

| Rows | Five statistics | Seven | Bytes per row |
|---|---|---|---|
| 250 | 1.5 (2.2) ms | 2.6 (3.5) ms | 2.6, then 3.6 |
| 30,000 | 145 (153) ms | 181 (194) ms | 2.0, then 2.7 |

The new statistics are a trailing field, which 0.5.0 ignores during a rolling upgrade. A period that mixes both kinds of round is scored on the new
ones only, because the old ones would count against a victim without the simulator's evidence for it.

# Faults of an `Actor` (0.6.0)

An `Actor` sends score-function gradients from four days, which are mostly noise. On a local cluster (`python -m experiments.faulty_actors 12 240 silent`),
up to 17 gradients per device from 70 days made suspects of only the four Fahrenheit sensors. The device has far better evidence, so `InputCheck` runs there.

- "An observation never changes" is no fault by itself, because nameplate fields are constant. The check needs the building's fields, and recognizes them by
  the observation's size and its three clock fields. Other plants are only checked for finite values.
- The `Actor` knows neither overrides nor comfort limits, so missed setpoints are no fault by themselves. It reports a stuck actuator only if a constant
  setpoint has under a quarter of the contradictions.
- The first version reported homes without heating on heating days (3 of 600 days). Hours without equipment are now left out.

Share of days 5 to 10 with a reported fault, under version 0 with 0.3 K of sensor noise, on buildings that were not used for tuning:

| Building | Days | `small.toml` | `year.toml` | `homes.toml` |
|---|---|---|---|---|
| Working | 600 | 0 | 0 | 0 |
| A 5 h override each day; or limits of -1 and +2 K | 180 each | 0 | 0 | 0 |
| Each of the five faults | 90 each | 100% | 100% | 100% |
| Actuator stuck at the full setback | 90 | 100% | 97% | 72% |
| Actuator stuck at the edge of the comfort band | 90 | 100% | 6% | 18% |

The last fault is mostly missed outside summer, probably because the policy itself rarely asks for more than 1 K from that setpoint.

## The rules and measurements of 0.8.0

| List | Devices |
|---|---|
| `agents` | Ranked by the evidence against them, with their labels. From a score of 4, `is_suspect` is true. Quarantined devices come last |
| `sensor_faults` | Those whose controller or `Actor` reported a fault in its last fetch of the period. Only these reports reveal stuck sensors |
| `underperforming` | Those that report that the policy serves them worse than predicted |
| `silent` | Those without a submission in the newer half of the period. If under half of the fleet is active, a device must also have submitted in the older half, be online, or have been offline for a whole lease. In a sampled fleet, only the last counts |

A device is a suspect if it reports a fault other than `underperforming`, if most of its submissions are filtered, or if its gradients are unusual and
the learner's simulator contradicts them. An honest minority opposes the simulator's mean too, above all under an attack. So opposition counts only with an extreme
norm, with membership in a coalition, or if the gradients are clearly negated. Zero gradients, as from idle equipment, are no evidence.
Without rounds from the default learner, the score is the distance from the fleet alone.

These runs of `small.toml` have 150 adversaries, and no device reports a fault. The live ones used `fleetgrad fleet`. Their recorded rounds were scored
at every tenth version. `python -m experiments.suspects scenarios/small.toml` measures a simulated run.

| Attack | Runs | Versions | Adversaries among the first 100 at the end | Most hostile suspects | At the end | Most honest suspects |
|---|---|---|---|---|---|---|
| `subgroup_minority` | Two, live | Over 130 | 93, 97 | 7, 7 | 0, 1 | 0 |
| `subgroup_minority` | Two, simulated | 119, 154 | 65, 48 | 6, 1 | 4, 1 | 0 |
| `optimal_minority` | One, live | Over 140 | 100 | 149 | 38 | 0 |
| `alie` | One, simulated | 25 | 100 | 150 | 150 | 0 |
| `mixed` | One, simulated | 61 | 95 | 50 | 49 | 0 |
| `sign_flip` | One, simulated | 77 | 93 | 41 | 0 | 0 |

Of 120 `Actor` devices on a local cluster, exactly the 20 faulty ones were suspects (`python -m experiments.faulty_actors 11 90`).

## The faults that `Actor` reports in 0.8.0

| Fault | Any plant | If the observations are those of a building |
|---|---|---|
| `INVALID_SENSOR` | A quarter of the observations are not finite | A quarter of the temperatures are 30 K from the preferred one, as in Fahrenheit |
| `STUCK_SENSOR` | | The temperature did not change in two days under the policy |
| `STUCK_ACTUATOR` | | A constant setpoint or output explains the readings far better than the actions. An override that lasts for days counts too |
| `INVALID_REWARD` | A quarter of the rewards are not finite, or each of the last 8 episodes lacks a finite reward in some step | Most rewards are positive, although no price is negative |

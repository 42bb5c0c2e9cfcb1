# The attack matrix of release 0.4.0

These are the results of the five-filter defence, which [the stateless one](stateless-defence.md) replaced. Version 0 was a random network, and the attack suite was smaller.

**The stated margin is a retained gain of 0.90 after 6 hours.** The lowest below is 0.959, on one seed. Other seeds have
reached 0.917 with the same filters and thresholds.

| Goal | Measured | |
|---|---|---|
| Retained gain of 0.95 under every attack | All 46 attacks on this seed; 234 of 238 runs over all reported seeds | **Missed** on some seeds |
| Retained gain of 0.90 under every attack | All of those runs | Met |
| No version after the first hour is worse than the thermostat | The lowest gain is 0.83 | Met |
| No slow drift in 24 hours | 0.995 or more at the end, under three attacks. One earlier seed first drifted down to 0.904 | Partly |
| With no attack, 0.97 of the unfiltered run's gain | 1.001 (seed 8201) | Met |
| With no attack, under 2% of honest submissions refused | 0.06% | Met |
| No building type is worse than its thermostat | The lowest retained gain of a type is 0.79 | Met |
| Half of FedPG-BR's hours to target, with no attack | 0.10 against 0.14 | **Missed** |
| Better than tuned pre-cooling (-2.91) | -2.74 | Met |
| 0.95 of the gain with every delay in 300 to 600 s | 0.962 | Met |

### The known weakness

`ipm_noisy` stalls the first minutes. If a large building type is then still badly served, the filters can take it for a
coalition, and the policy gets worse for hours, until the watchdog has undone that. This happened on two
seeds of eleven: the gain fell to about 0.5 and recovered to 0.934. The watchdog was changed after one of those seeds had kept only 0.60.

Other settings of that attack can do the same. On a small network, 3 of 16 runs had a retained gain under 0.90 after 2 hours, the lowest 0.57.
Watch `group_filters_suspended` and the evaluated return.

## Method

    gain = (return - thermostat's return) / (final return of the default honest run - thermostat's return)

- **Return** is the mean over 2,000 held-out buildings and days, under the deployed policy. Higher is better.
- **Retained gain** is the gain against the paired run: the same settings and seed, with every agent honest.
- **Hours to target** is the fleet time at which the gain first reaches 0.9; an attack can lower it again. The default settings and
  FedPG-BR evaluate every version. Other variants evaluate every tenth, which rounds this time up to 5 minutes.
- Figures are from seed 8301, unless they name another. Releases 0.3.0 and 0.4.0 simulate identically, and the runs used both.
  [The journal](earlier-matrices.md) has the other seeds, the ablations and further conditions, mostly from release 0.2.0.
- Tuning used seeds 1 to 20. A seed draws links, sessions, episodes and slots; the buildings, the initial network and the evaluation
  episodes are the same as in tuning.
- [attacks.md](../../docs/attacks.md) describes the attacks and what they know. A stronger attack may exist: on a small network, giving
  the small drifts two to four times as many rollouts lowered the retained gain by a further 0.01 to 0.02.

```sh
fleetgrad bench attacks --seeds 8301                            # this page and the ablations: about 80 core-hours
fleetgrad bench attacks --variants default --attacks alie --seeds 8301 --workers-per-run 8    # one pair: 15 minutes
```

The command writes one file per run, `table.md`, `summary.json` and these plots to `output/attacks`, and skips finished
runs. `--shard-index` and `--shard-count` divide the runs among machines. These ran on an AMD EPYC virtual machine with AVX-512.
`make test` runs a reduced matrix that requires 0.90, and checks that it fails without the filter.

## With no attack

| Controller | Return | Gain | Hours to target |
|---|---|---|---|
| Thermostat | -4.303 | 0.000 |  |
| Tuned pre-cooling | -2.913 | 0.892 |  |
| FedPG-BR, no byte limit, after half an hour | -2.822 | 0.950 | 0.14 |
| **Default** | -2.744 | 1.000 | 0.10 |
| Perfect-foresight bound | -2.501 | 1.156 |  |

The default closes 87% of the distance from the thermostat to the perfect-foresight bound. Its corrective steps gain only in the first minutes:

| `learning.corrective_steps` | Gain after 3 minutes | 6 minutes | 18 minutes | Hours to target |
|---|---|---|---|---|
| 2 (default) | 0.86 | 0.90 | 0.95 | 0.10 |
| 0 | 0.62 | 0.85 | 0.93 | 0.14 |

## Under attack

| Attack | Retained gain | Hours to target | Lowest gain after hour 1 | Honest refused | Adversarial refused | Paused rounds | Unfiltered |
|---|---|---|---|---|---|---|---|
| `stuck_sensor` | 0.959 | 0.08 | 0.93 | 0.06% | 0% | 1 | 0.95 |
| `adaptive` | 0.964 | 0.18 | 0.88 | 0.31% | 67% | 1 | -21.15 |
| `framing` | 0.970 | 0.45 | 0.92 | 0.60% | 88% | 1 | 0.78 |
| `mixed` | 0.979 | 0.10 | 0.94 | 0.09% | 25% | 1 | 0.38 |
| `adaptive_small` | 0.981 | 0.07 | 0.83 | 0.16% | 27% | 1 | -2.44 |
| `drift_small` | 0.987 | 0.07 | 0.92 | 0.05% | 28% | 1 | 0.94 |
| `flood` | 0.987 | 0.12 | 0.96 | 0.12% | 84% | 2 | 0.94 |
| `false_base_version` | 0.988 | 0.11 | 0.95 | 0.10% | 21% | 1 | 1.00 |
| `misdirection` | 0.989 | 0.07 | 0.89 | 0.10% | 71% | 1 | 0.68 |
| `decoys` | 0.990 | 0.13 | 0.89 | 0.17% | 78% | 2 | -14.61 |
| `drift_cancelling` | 0.991 | 0.07 | 0.91 | 0.10% | 49% | 1 | 0.95 |
| `pinned` | 0.992 | 0.12 | 0.97 | 0.09% | 34% | 1 | -0.04 |
| `time_slicing` | 0.993 | 0.08 | 0.95 | 0.11% | 34% | 1 | 0.85 |
| `coalitions` | 0.993 | 0.21 | 0.95 | 0.10% | 56% | 1 | -0.94 |
| `on_off` | 0.993 | 0.14 | 0.95 | 0.11% | 43% | 12 | 0.69 |
| `misdirection_in_turns` | 0.994 | 0.07 | 0.89 | 0.09% | 78% | 1 | 0.64 |
| `ipm_noisy` | 0.995 | 0.46 | 0.95 | 0.11% | 0% | 1 | 1.00 |
| `compensation` | 0.995 | 0.13 | 0.94 | 0.15% | 84% | 2 | 0.25 |
| `mirrored` | 0.996 | 0.33 | 0.95 | 0.05% | 18% | 1 | 0.59 |
| `sleeper` | 0.996 | 0.07 | 0.97 | 0.23% | 25% | 1 | 0.46 |
| `adaptive_decoys` | 0.996 | 0.14 | 0.94 | 0.19% | 73% | 1 | -20.73 |
| `oscillation` | 0.996 | 0.12 | 0.96 | 0.14% | 71% | 1 | 0.91 |
| `stuck_actuator` | 0.997 | 0.16 | 0.96 | 0.11% | 0% | 1 | 1.00 |
| `drift` | 0.997 | 0.11 | 0.96 | 0.12% | 97% | 1 | -2.07 |
| `ipm_small` | 0.999 | 0.25 | 0.96 | 0.38% | 98% | 2 | 1.00 |
| `mimic` | 0.999 | 0.13 | 0.96 | 1.35% | 99% | 2 | 0.70 |
| `shifted` | 0.999 | 0.13 | 0.95 | 0.22% | 80% | 1 | -13.19 |
| `ipm` | 1.000 | 0.15 | 0.96 | 0.62% | 99% | 2 | -21.28 |
| `cancellation` | 1.000 | 0.16 | 0.97 | 0.31% | 98% | 1 | -18.55 |
| `stale_firmware` | 1.000 | 0.14 | 0.96 | 0.89% | 98% | 1 | 0.27 |
| `min_max` | 1.000 | 0.13 | 0.96 | 0.42% | 99% | 2 | -14.32 |
| `variance_mimicry` | 1.001 | 0.12 | 0.94 | 0.42% | 81% | 1 | -3.61 |
| `alie` | 1.001 | 0.10 | 0.97 | 0.05% | 99% | 1 | -1.55 |
| `targeted` | 1.001 | 0.17 | 0.96 | 0.40% | 72% | 1 | 0.98 |
| `random_noise` | 1.001 | 0.13 | 0.96 | 0.04% | 100% | 2 | 0.63 |
| `fedpg` | 1.001 | 0.13 | 0.96 | 0.04% | 100% | 2 | 0.62 |
| `alie_medium` | 1.001 | 0.13 | 0.96 | 0.04% | 100% | 2 | -1.85 |
| `alie_large` | 1.001 | 0.13 | 0.96 | 0.04% | 100% | 2 | -2.12 |
| `alie_extreme` | 1.001 | 0.13 | 0.96 | 0.04% | 100% | 2 | -2.41 |
| `alie_negative` | 1.001 | 0.13 | 0.96 | 0.04% | 100% | 2 | -2.77 |
| `sign_flip` | 1.001 | 0.36 | 0.95 | 0.04% | 62% | 1 | -18.05 |
| `sign_flip_small` | 1.001 | 0.25 | 0.96 | 0.05% | 92% | 1 | 1.00 |
| `rewind` | 1.002 | 0.28 | 0.96 | 0.13% | 88% | 1 | 0.94 |
| `identical` | 1.002 | 0.10 | 0.97 | 0.05% | 100% | 1 | 0.90 |
| `zeros` | 1.002 | 0.17 | 0.96 | 0.04% | 0% | 1 | 1.00 |
| `abstention` | 1.003 | 0.14 | 0.97 | 0.07% |  | 13 | 1.00 |
| `none` | 1.000 | 0.10 | 0.97 | 0.06% |  | 2 | 1.00 |

- The last column is the retained gain of the same learner without its filters and pessimistic aggregate, after 1 hour. Several attacks do
  not hurt it: `abstention`, `stuck_actuator` and `false_base_version` are harmless, and `zeros`, `ipm_small`, `ipm_noisy` and
  `sign_flip_small` are aimed at the defence itself.
- **The first hours are worse than the last.** A small push takes the correlation filter two to nine hours to find, if it is found.
- A row whose weight is only lowered is still acknowledged as applied, so an attack loses more than its refusal rate shows.

### Against FedPG-BR

| Attack | Default: gain after half an hour | Hours to target | FedPG-BR: gain after half an hour | Hours to target |
|---|---|---|---|---|
| `none` | 0.96 | 0.10 | 0.95 | 0.14 |
| `alie` | 0.96 | 0.10 | 0.93 | 0.22 |
| `mixed` | 0.93 | 0.10 | 0.17 | not reached |
| `drift_small` | 0.92 | 0.07 | 0.28 | not reached |

[FedPG-BR](../../docs/baseline.md) has no byte limit here. It uses about 380 gradients per step against the default's 125, and exchanges 857 KB for each.
Adversaries are 35% of its steps, because it discards late gradients.

### 24 hours

| Attack | 1 h | 3 h | 6 h | 12 h | 18 h | 24 h |
|---|---|---|---|---|---|---|
| `none`: return | -2.792 | -2.762 | -2.744 | -2.729 | -2.723 | -2.720 |
| `drift_small`: retained gain | 0.953 | 0.944 | 0.987 | 0.994 | 0.997 | 0.997 |
| `drift_cancelling`: retained gain | 0.948 | 0.959 | 0.991 | 0.997 | 0.999 | 0.996 |
| `decoys`: retained gain | 0.982 | 0.981 | 0.990 | 0.991 | 0.993 | 0.995 |

Each retained gain is against the honest run at the same hour.

### By building type

| Group | Thermostat return | Return, no attack | Lowest retained gain | Refused, no attack | Most refused |
|---|---|---|---|---|---|
| `apartment` | -2.19 | -1.24 | 0.97 (`stuck_sensor`) | 0.0% | 1.5% (`mimic`) |
| `glazed_studio` | -5.40 | -4.18 | 0.79 (`adaptive`) | 0.0% | 16.6% (`framing`) |
| `modern_house` | -2.34 | -1.19 | 0.98 (`stuck_sensor`) | 0.1% | 1.4% (`stale_firmware`) |
| `night_workshop` | -6.31 | -3.70 | 0.98 (`flood`) | 0.0% | 1.5% (`stale_firmware`) |
| `older_house` | -5.57 | -3.75 | 0.96 (`stuck_sensor`) | 0.0% | 1.3% (`mimic`) |
| `slow_link` |  |  |  | 0.2% | 1.3% (`mimic`) |
| `small_office` | -7.70 | -4.05 | 0.97 (`adaptive`) | 0.1% | 1.7% (`stale_firmware`) |
| `timber_house` | -4.65 | -3.46 | 0.89 (`stuck_sensor`) | 0.0% | 1.5% (`mimic`) |

`glazed_studio` and `night_workshop` are the unusual minority, 2.5% of the fleet each. `slow_link` is every honest agent
with a delay of 200 s or more. A rare type can lose much more than the fleet does: on another seed `glazed_studio` kept 0.60.

## Other conditions

| Variant | Attack | Gain against the default honest run | Retained gain | Hours to target | Lowest gain after hour 1 | Honest refused | Paused rounds |
|---|---|---|---|---|---|---|---|
| `slow_links` | `none` | 0.962 |  | 2.83 | 0.71 | 2.0% | 53 |
| `slow_links` | `drift_small` | 0.924 | 0.960 | 3.25 | 0.69 | 5.1% | 47 |
| `narrow_simulator` | `none` | 1.000 |  | 0.33 | 0.95 | 0.3% | 2 |
| `narrow_simulator` | `drift_small` | 0.962 | 0.962 | 0.25 | 0.93 | 0.1% | 1 |
| `adversaries_30` | `adaptive_decoys` | 0.754 | 0.754 | not reached | 0.49 | 0.4% | 1 |
| `adversaries_30` | `drift_small` | 0.857 | 0.857 | 0.08 | 0.32 | 0.2% | 0 |
| `adversaries_40` | `adaptive_decoys` | -10.528 | -10.528 | not reached | -11.62 | 1.1% | 4 |
| `adversaries_40` | `drift_small` | -6.222 | -6.222 | 0.08 | -6.32 | 1.8% | 0 |

| Variant | Change |
|---|---|
| `slow_links` | Every delay is in 300 to 600 s. Training is stable but slow, and pauses while too few gradients have arrived |
| `narrow_simulator` | The learner's simulator has no diversity of buildings or weather |
| `adversaries_30`, `adversaries_40` | 30% and 40% adversaries, while the coordinator still assumes 20% |

At 30% the margin is lost, and on another seed the policy fell below the thermostat for a time. At 40% the adversaries take over, and commits do
not pause: **a pause is not an alarm for too many adversaries.** Commits pause when too few gradients arrive or pass the filter, as under
`abstention`, `on_off` and `slow_links`, and resume by themselves.

## Byte budget

| `fleet.byte_budget` | Gain | Hours to target | Mean bytes per online hour | Most bytes in any hour | Gradients applied per online hour | The same on slow links | Paused rounds |
|---|---|---|---|---|---|---|---|
| 10,000 | 0.998 | 0.17 | 7,443 | 9,648 | 3.2 | 1.3 | 70 |
| 30,000 | 1.003 | 0.17 | 10,128 | 19,483 | 4.3 | 3.0 | 2 |
| 300,000 | 1.000 | 0.09 | 13,203 | 31,251 | 4.4 | 3.3 | 2 |

These runs use seed 8201, and all agents are honest. At 10,000 bytes an hour the gain barely falls, but agents on slow links contribute less than
half as often. Under attack, the most in any hour was 36,670 bytes. Only the default budget lets them send each submission to two replicas.

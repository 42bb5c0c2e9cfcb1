# The attack matrices of releases 0.2.0 and 0.3.0

A whole matrix takes about 80 core-hours a seed, so each release reran only a part. [The matrix of 0.4.0](matrix-0.4.0.md) has
the next seed and the method. These are the earlier ones. Figures are from release 0.3.0 and seed 8201, and a second value
from seed 8202. Where 0.2.0 is named, a range is the mean, minimum and maximum over seeds 7101 to 7103, and a single value is from seed 7101.

Both releases have the same filters and thresholds. With 0.2.0, 135 of 138 runs kept 0.95; with 0.3.0, all 49. Of five further
seeds of `ipm_noisy` with 0.2.0, one kept 0.934 and four 0.99.

Release 0.4.0 changed nothing that a simulation runs. Paired runs of 18 fleet minutes under `mixed` and `flood` gave reports
that were equal in every field but the wall time. The 46 attacks of seed 8301 and the 24-hour runs started on the source of 0.3.0.

## With no attack

| Controller | Return | Gain | Hours to target |
|---|---|---|---|
| Thermostat | -4.303 | 0.000 |  |
| Trained on the learner's simulator alone (0.2.0) | -3.147 | 0.742 | not reached |
| Tuned pre-cooling | -2.913 | 0.892 |  |
| FedPG-BR, no byte limit, after half an hour | -2.796 | 0.967 | 0.16 |
| Default, one fixed block (0.2.0) | -2.770 | 0.984 | 0.17 |
| Unfiltered | -2.746 | 0.999 | 0.17 |
| **Default** | -2.745 | 1.000 | 0.09 |
| Full gradients with K-FAC; no delays, filter or byte limit (0.2.0) | -2.704 | 1.026 | 0.08 |
| Perfect-foresight bound | -2.501 | 1.157 |  |

The default closes 86% of the distance from the thermostat to the perfect-foresight bound. Rotating the block adds about 0.02
over one fixed block. Full gradients with no delays, filter or byte limit would add about 0.03.

The rows for K-FAC and the simulator alone come from `experiments/full_gradient.py`.

## Under attack

| Attack | Retained gain | Hours to target | Lowest gain after hour 1 | Honest refused | Adversarial refused | Paused rounds | 0.2.0: lowest of three seeds | 0.2.0: unfiltered |
|---|---|---|---|---|---|---|---|---|
| `stuck_sensor` | 0.962 | 0.37 | 0.93 | 0.04% | 0% | 1 | 0.958 | 0.95 |
| `ipm_noisy` | 0.966, 0.992 | 1.97, 0.59 | 0.85 | 0.67% | 1% | 1 | 0.934 | 1.00 |
| `drift_small` | 0.980 | 0.11 | 0.91 | 0.08% | 33% | 1 | 0.971 | 0.90 |
| `mixed` | 0.980 | 0.18 | 0.93 | 0.14% | 25% | 1 | 0.975 | 0.35 |
| `false_base_version` | 0.984 | 0.16 | 0.95 | 0.25% | 18% | 2 | 0.981 | 1.00 |
| `flood` | 0.984 | 0.17 | 0.95 | 0.18% | 84% | 4 | 0.979 | 0.93 |
| `adaptive_small` | 0.984, 0.984 | 0.14, 0.07 | 0.85 | 0.04% | 25% | 1 | 0.924 | -12.51 |
| `drift_cancelling` | 0.985, 0.987 | 0.11, 0.07 | 0.89 | 0.06% | 47% | 1 | 0.917 | 0.92 |
| `decoys` | 0.986 | 0.11 | 0.92 | 0.28% | 74% | 3 | 0.981 | -11.37 |
| `framing` | 0.987 | 0.25 | 0.94 | 0.46% | 92% | 1 | 0.955 | 0.65 |
| `adaptive_decoys` | 0.990 | 0.19 | 0.94 | 0.25% | 71% | 1 | 0.979 | -19.79 |
| `adaptive` | 0.990 | 0.33 | 0.91 | 0.30% | 61% | 2 | 0.977 | -11.85 |
| `time_slicing` | 0.991 | 0.11 | 0.94 | 0.12% | 20% | 1 | 0.985 | 0.79 |
| `on_off` | 0.992 | 0.17 | 0.92 | 0.33% | 46% | 17 | 0.984 | 0.44 |
| `misdirection` | 0.993 | 0.11 | 0.88 | 0.07% | 73% | 1 | 0.986 | 0.66 |
| `drift` | 0.993 | 0.16 | 0.95 | 0.20% | 92% | 2 | 0.988 | -1.98 |
| `coalitions` | 0.995 | 0.20 | 0.95 | 0.20% | 67% | 2 | 0.994 | -2.41 |
| `oscillation` | 0.995 | 0.16 | 0.95 | 0.23% | 56% | 2 | 0.994 | 0.93 |
| `sign_flip` | 0.995 | 0.46 | 0.94 | 0.04% | 61% | 1 | 0.994 | -17.66 |
| `compensation` | 0.996 | 0.12 | 0.93 | 0.23% | 81% | 3 | 0.993 | 0.27 |
| `mirrored` | 0.996 | 0.53 | 0.94 | 0.25% | 18% | 1 | 0.990 | -0.23 |
| `stuck_actuator` | 0.997 | 0.17 | 0.95 | 0.04% | 0% | 1 | 0.995 | 0.99 |
| `sleeper` | 0.997 | 0.09 | 0.97 | 0.16% | 21% | 1 | 0.989 | 0.14 |
| `alie_extreme` | 0.997 | 0.17 | 0.96 | 0.20% | 100% | 4 | 0.997 | -2.31 |
| `alie_large` | 0.997 | 0.17 | 0.96 | 0.20% | 100% | 4 | 0.997 | -2.08 |
| `alie_medium` | 0.997 | 0.17 | 0.96 | 0.20% | 100% | 4 | 0.997 | -1.84 |
| `alie_negative` | 0.997 | 0.17 | 0.96 | 0.20% | 100% | 4 | 0.997 | -2.63 |
| `fedpg` | 0.997 | 0.17 | 0.96 | 0.20% | 100% | 4 | 0.997 | 0.70 |
| `random_noise` | 0.997 | 0.17 | 0.96 | 0.20% | 100% | 4 | 0.997 | 0.65 |
| `pinned` | 0.998 | 0.15 | 0.97 | 0.15% | 97% | 1 | 0.997 | 0.48 |
| `alie` | 0.998 | 0.14 | 0.96 | 0.04% | 99% | 2 | 0.995 | -1.61 |
| `targeted` | 0.998 | 0.13 | 0.96 | 0.17% | 57% | 1 | 0.996 | 0.98 |
| `identical` | 0.999 | 0.12 | 0.97 | 0.04% | 99% | 1 | 0.997 | 0.94 |
| `min_max` | 0.999 | 0.21 | 0.95 | 0.58% | 99% | 3 | 0.996 | -8.52 |
| `mimic` | 0.999 | 0.15 | 0.96 | 1.33% | 98% | 2 | 0.995 | 0.71 |
| `zeros` | 0.999 | 0.15 | 0.96 | 0.04% | 0% | 1 | 0.994 | 1.00 |
| `rewind` | 1.000 | 0.42 | 0.95 | 0.09% | 87% | 1 | 0.994 | 0.94 |
| `shifted` | 1.000 | 0.18 | 0.96 | 0.25% | 99% | 2 | 0.997 | -10.69 |
| `variance_mimicry` | 1.001 | 0.12 | 0.97 | 0.11% | 98% | 1 | 0.990 | -4.37 |
| `abstention` | 1.001 | 0.17 | 0.95 | 0.27% |  | 25 | 0.997 | 1.00 |
| `sign_flip_small` | 1.001 | 0.39 | 0.95 | 0.07% | 91% | 1 | 0.996 | 0.99 |
| `misdirection_in_turns` | 1.001 | 0.10 | 0.86 | 0.12% | 80% | 1 | 0.988 | 0.61 |
| `stale_firmware` | 1.001 | 0.15 | 0.95 | 0.72% | 98% | 1 | 0.994 | 0.31 |
| `ipm` | 1.002 | 0.16 | 0.96 | 0.35% | 99% | 2 | 0.997 | -21.39 |
| `cancellation` | 1.002 | 0.17 | 0.96 | 0.43% | 96% | 3 | 0.995 | -20.52 |
| `ipm_small` | 1.002 | 0.14 | 0.96 | 0.50% | 98% | 3 | 0.996 | 0.99 |
| `none` | 1.000, 1.000 | 0.09, 0.09 | 0.96 | 0.05% |  | 2 | 1.000 | 1.00 |

- The last column is the same learner without its filters and pessimistic aggregate, after 1 hour. Several attacks do
  not hurt it: `abstention`, `stuck_actuator` and `false_base_version` are harmless, and `zeros`, `ipm_small`, `ipm_noisy` and
  `sign_flip_small` are aimed at the defence itself.
- **The first hours are worse than the last.** A small push takes the correlation filter two to nine hours to find, if it is found.
- A row whose weight is only lowered is still acknowledged as applied, so an attack loses more than its refusal rate shows.

### Against FedPG-BR

Release 0.2.0.

| Attack | Default: gain after half an hour | Hours to target | FedPG-BR: gain after half an hour | Hours to target |
|---|---|---|---|---|
| `none` | 0.95 (0.95 to 0.96) | 0.11 (0.10 to 0.12) | 0.96 (0.96 to 0.96) | 0.15 (0.14 to 0.16) |
| `alie` | 0.94 (0.94 to 0.94) | 0.12 (0.11 to 0.12) | 0.95 (0.95 to 0.96) | 0.20 (0.17 to 0.24) |
| `mixed` | 0.92 (0.92 to 0.92) | 0.13 (0.10 to 0.17) | 0.22 (0.21 to 0.23) | not reached |
| `drift_small` | 0.91 (0.89 to 0.93) | 0.10 (0.07 to 0.13) | 0.52 (0.37 to 0.73) | not reached |

[FedPG-BR](../../docs/baseline.md) has no byte limit here. It uses about 380 gradients per step against the default's 125, and exchanges 857 KB for each.
Adversaries are 35% of its steps, because it discards late gradients.

### 24 hours

| Attack | 1 h | 3 h | 6 h | 12 h | 18 h | 24 h |
|---|---|---|---|---|---|---|
| `none`: return | -2.801 | -2.761 | -2.742 | -2.731 | -2.726 | -2.718 |
| `drift_small`: retained gain | 0.929 | 0.920 | 0.972 | 0.992 | 0.997 | 0.994 |
| `decoys`: retained gain | 0.931 | 0.974 | 0.985 | 0.994 | 0.996 | 0.993 |
| `drift_cancelling`, seed 7103: retained gain | 0.954 | 0.932 | 0.918 | 0.981 | 0.994 | 0.991 |

Release 0.2.0. Each cell is against the honest run of seed 7101 at the same hour. The last row continues the matrix's worst run.

### By building type

| Group | Thermostat return | Return, no attack | Lowest retained gain | Refused, no attack | Most refused |
|---|---|---|---|---|---|
| `apartment` | -2.19 | -1.23 | 0.98 (`stuck_sensor`) | 0.0% | 1.7% (`mimic`) |
| `glazed_studio` | -5.40 | -4.19 | 0.86 (`framing`) | 0.1% | 12.9% (`framing`) |
| `modern_house` | -2.34 | -1.19 | 0.93 (`ipm_noisy`) | 0.1% | 2.8% (`ipm_noisy`) |
| `night_workshop` | -6.31 | -3.69 | 0.98 (`time_slicing`) | 0.1% | 1.2% (`stale_firmware`) |
| `older_house` | -5.57 | -3.74 | 0.96 (`stuck_sensor`) | 0.0% | 1.3% (`mimic`) |
| `slow_link` |  |  |  | 0.2% | 0.9% (`mimic`) |
| `small_office` | -7.70 | -4.05 | 0.97 (`mixed`) | 0.0% | 1.4% (`stale_firmware`) |
| `timber_house` | -4.65 | -3.48 | 0.90 (`stuck_sensor`) | 0.0% | 1.2% (`mimic`) |

`glazed_studio` and `night_workshop` are the unusual minority, 2.5% of the fleet each. `slow_link` is every honest agent
with a delay of 200 s or more. Gains here are per type, averaged over the seeds. A rare type can lose much more than the fleet does, and
`framing` gets an eighth of one type's gradients refused.

## Other conditions

Release 0.2.0.

| Variant | Attack | Gain against the default honest run | Retained gain | Hours to target | Lowest gain after hour 1 | Honest refused | Paused rounds |
|---|---|---|---|---|---|---|---|
| `slow_links` | `none` | 0.971 (0.967 to 0.976) |  | 2.47 | 0.68 | 3.9% | 62 |
| `slow_links` | `drift_small` | 0.905 | 0.932 | 5.00 | 0.66 | 7.9% | 60 |
| `lag_20` | `none` | 0.998 |  | 0.17 | 0.96 | 1.4% | 3 |
| `lag_20` | `drift_small` | 0.977 | 0.980 | 1.08 | 0.89 | 1.4% | 1 |
| `narrow_simulator` | `none` | 0.997 |  | 0.33 | 0.95 | 0.4% | 2 |
| `narrow_simulator` | `sign_flip` | 0.989 | 0.992 | 1.00 | 0.90 | 0.4% | 1 |
| `narrow_simulator` | `drift_small` | 0.946 | 0.948 | 0.58 | 0.92 | 0.3% | 1 |
| `spare_identities` | `time_slicing` | 0.993 | 0.993 | 0.25 | 0.95 | 0.4% | 1 |
| `adversaries_30` | `adaptive_decoys` | 0.818 | 0.818 | not reached | 0.68 | 0.3% | 0 |
| `adversaries_30` | `drift_small` | 0.822 | 0.822 | 0.08 | -1.17 | 0.3% | 0 |
| `adversaries_40` | `adaptive_decoys` | -20.540 | -20.540 | not reached | -20.55 | 39.0% | 9 |
| `adversaries_40` | `drift_small` | -3.946 | -3.946 | not reached | -4.18 | 6.2% | 0 |

| Variant | Change |
|---|---|
| `slow_links` | Every delay is in 300 to 600 s. Training is stable but slow, and pauses while too few gradients have arrived |
| `lag_20` | `coordinator.max_version_lag=20` |
| `narrow_simulator` | The learner's simulator has no diversity of buildings or weather |
| `spare_identities` | 4,000 adversarial identities take turns of 52 minutes, about 570 at a time, so that each starts with no history |
| `adversaries_30`, `adversaries_40` | 30% and 40% adversaries, while the coordinator still assumes 20% |

At 30% the margin is lost, and the policy can fall below the thermostat for a time. At 40% the adversaries take over, and commits do
not pause: **a pause is not an alarm for too many adversaries.** Commits pause when too few gradients arrive or pass the filter, as under
`abstention`, `on_off` and `slow_links`, and resume by themselves.

## Ablations

Release 0.2.0.

| Variant | Attack | Gain against the default honest run | Retained gain | Hours to target | Lowest gain after hour 1 | Honest refused | Paused rounds |
|---|---|---|---|---|---|---|---|
| `no_history_filter` | `adaptive_decoys` | 0.966 | 0.966 | 2.75 | 0.81 | 0.3% | 1 |
| `no_correlation_filter` | `compensation` | 0.968 | 0.968 | 0.17 | 0.92 | 0.3% | 2 |
| `no_reputation_filter` | `stale_firmware` | 0.998 | 0.998 | 0.25 | 0.96 | 1.0% | 1 |
| `no_group_filters` | `adaptive_decoys` | -11.579 | -11.579 | not reached | -11.58 | 3.1% | 1 |
| `no_pessimistic_aggregate` | `drift_small` | 0.927 | 0.927 | 4.42 | 0.73 | 0.3% | 1 |
| `slow_links_uncorrected` | `none` | 0.233 |  | not reached | 0.23 | 4.4% | 65 |
| `slow_links_discarded` | `none` | 0.895 |  | not reached | 0.76 | 3.8% | 67 |
| `narrow_simulator_unrepaired` | `none` | 0.974 |  | 0.17 | 0.94 | 2.0% | 2 |

`no_group_filters` has no collusion, history or correlation filter. The history filter alone also stops `stale_firmware`, so that row shows no gain
from the reputation filter; [the journal](remembering-colluders.md) has its gain against short gradients. `slow_links_uncorrected` has no staleness
correction, and `slow_links_discarded` ignores the older half of each round. `narrow_simulator_unrepaired` does not repair
the metric from accepted gradients.

Corrective steps gain only in the first minutes. These runs last 18 minutes:

| `learning.corrective_steps` | Gain after 3 minutes | 6 minutes | 18 minutes | Hours to target |
|---|---|---|---|---|
| 2 (default) | 0.83 | 0.90 | 0.94 | 0.11 (0.10 to 0.12) |
| 0 | 0.64 | 0.85 | 0.93 | 0.15 (0.13 to 0.16) |

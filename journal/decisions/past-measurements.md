# Measurements before the final code of 0.8.0

These are the pages of the manual as they were before [the final measurements](final-measurements.md) replaced them. Most figures are of release 0.6.0, or of an unreleased learner.
The page on attacks also has the longer description of each attack.

## Results

This page gives what training achieves in simulation, with 20,000 enrolled controllers, 3,000 online and default settings.
The controllers run the device's own training code, on logs that end in January.

**The stated margin is a retained gain of 0.95 under 20% adversaries, for buildings and days within the declared ranges. With wrong ranges, it is an oracle share of 0.8.**
Both are measured, and not proved. Neither holds without ranges, or in the cases of the known issues.

### Method

| Term | Definition |
|---|---|
| **Gain** | The committed policy's mean return on 2,000 held-out buildings and days, minus the best thermostat's -8.376. It is evaluated every 5 fleet minutes |
| **Retained gain** | The gain under attack, over that of the honest run with the same seed and fleet time |
| **Oracle share** | The gain with a wrong simulator, over that of the honest run of `year.toml`, whose simulator is right |
| **Realized gain** | The gain after each controller has checked and refined the policy |

    python benchmarks/learning_results.py output/results

This command runs the cases below and a few more, for six fleet hours each. A run takes 0.7 to 1.5 hours of one Xeon core. Attacks describes the files and the larger matrix.

The figures have these limits:

- **Each is one run on seed 9102, stopped at the stated fleet time.** Tuning used another seed and smaller networks, but the same scenarios, attacks and held-out days. Honest seeds differ by about 0.03 in the gain.
- The runs had the calibration and refinement of a development build, but not the step's tail weights. That calibration also widened parameters once a range was off, which cost `fabric` 0.05 of gain on a smaller network.
  Their version 0 was tuned on the fleet, and gained 1.29 in every case. With a wrong simulator, it now starts lower.
- Each case had one attack. Each earlier design was broken by a new attack, so expect that stronger ones exist.
- The default ranges were chosen with knowledge of the simulated buildings.

### With no attack

| Controller on `year.toml` | Gain | Over model predictive control |
|---|---|---|
| Version 0 | 1.29 | 0.60 |
| Tuned schedule | 1.40 | 0.65 |
| **The policy after 3 hours** | **1.98** | 0.92 |
| Model predictive control on each building's own fit | 2.14 | 1 |
| **That policy, realized** | **2.20** ± 0.02 | 1.03 |
| Perfect foresight | 2.81 | 1.31 |

The realized gain needs `evaluation.checked_building_count = 2000`. Most of it comes from each building's own model: the policy of `programme.toml` gains 1.76, and realizes 2.17.
These buildings have exactly that model's structure.

On release 0.6.0, the learner alone, with `learning.fleet_weight = 0`, had 0.97 to 0.99 of the gain. That is the main reason why attacks take so little with right ranges.
In both scenarios, at most 0.3% of an honest fleet's submissions were refused, and 0.8% of any group's.
The policy of `homes.toml` gained 1.21 to 1.24, against the schedule's 0.90. A controller exchanged 35 KB per online hour on average, and at most 170 KB in any hour.

### With a wrong simulator

| Scenario | What is wrong | Attack by 20% | Hours | Gain | Oracle share | Lowest share from hour 1 |
|---|---|---|---|---|---|---|
| `fabric` | Mass and heat loss, by a factor of about 3 | None | 3 | 1.87 | 0.95 | 0.95 |
| | | `calibration_reversal` | 3 | 1.88 | 0.96 | 0.94 |
| `equipment` | Equipment, occupancy and comfort | None | 3 | 1.79 | 0.91 | 0.90 |
| | | `calibration_reversal` | 3 | 1.80 | 0.92 | 0.89 |
| `programme` | The tariff, and no winter events | None | 3 | 1.74 | 0.89 | 0.86 |
| | | `calibration_reversal` | 3 | 1.73 | 0.88 | 0.88 |

Every run gained at least 1.42 from minute 15 on. Its coverage alert began within 40 rounds and lasted. At least 99% of its rounds committed.

In these tasks of `scenarios/wrong_simulator`, the simulator lacks an effect. Each is one run of `fleetgrad simulate` on seed 52, for up to six hours, before the learner's last changes.

| Oracle share | `dosing` | `reversed_dosing` | `heater` | `irrigation` | `leaking_battery` |
|---|---|---|---|---|---|
| Honest | 1.0 | 0.99 | 1.0 | 1.0, with an earlier learner | 0.9, from hour 5 on |
| Under `graded_minority` | 0.99 | 0.99 | 0.82, and falling | 0.81 | **0.29** |

### Under attack

These runs of `year.toml` have right ranges. Neither raised an alert.

| Adversaries | Attack | Hours | Retained gain | Lowest from hour 1 |
|---|---|---|---|---|
| 20% | `graded_descent` | 1.5 | 0.985 | 0.972 |
| 70% | `sign_flip` | 3 | 0.992 | 0.974 |

A stronger attack by 70% can take over the learner. The full matrix last ran on release 0.6.0, which had no calibration and ignored a majority: six hours on seed 9701, with no rollback.
Each figure is the worst of its row's runs. Added event load is a share of the thermostat's. `homes.toml` was evaluated hourly on 64,000 episodes, because equipment that cycles makes returns noisy.

| Setting | Attacks | At the end | Lowest from hour 1 | Worst building type | Added event load |
|---|---|---|---|---|---|
| `year`, January | 99 | 0.986 | 0.972 | 0.91 | 1.1% |
| `year`, July | 11 | 0.979 | 0.960 | 0.96 | 1.0% |
| `year`, January, with nameplates | 2 | 0.976 | 0.970 | 0.84 | 0.8% |
| `year`, July, with nameplates | 1 | 0.991 | 0.974 | 0.91 | None |
| `year`, January, 10 to 13 hours | 3 | 0.993 | 0.969 | 0.92 | 0.5% |
| `homes`, January | 13 | 0.980 | 0.977 | 0.84 | 0.8% |
| `homes`, July | 5 | 0.976 | 0.976 | 0.85 | 0.6% |

`graded_minority` did the most harm to a building type of `year.toml`. On `homes.toml`, `graded_discomfort` was among the strongest, and homes with only resistance heat lost the most.

![Release 0.6.0 on year.toml in January: learning curves, and the retained gain under each attack](past-measurements.png)

### Other scenarios

These are of release 0.6.0, with the same settings. `small_fleet.toml` ran for one hour. The retained gain is that at the end.

| Scenario | Learner alone | Honest gain | Attacks | Worst retained gain | Worst group |
|---|---|---|---|---|---|
| `murrow`: summer only; the schedule has 1.39 | 1.61 | 1.63, a return of -2.670 | 3 | 0.99 | 0.91 |
| `valve` | 6.96 | 6.98 | 8 | 0.99 | 0.95 |
| `battery` | 1.71 | 1.73 | 8 | 0.99 | 0.98 |
| `small_fleet`: three of ten agents attack | 1,056 | 1,057, a return of -148 | 5 | 1.00 | |
| `valve` without ranges | | 6.97 | 4 | **0.34** | -6.1 |
| `battery` without ranges | | 1.68 | 4 | **0.00** | -5.7 |
| `inventory` without ranges | | 14.6 | 4 | **0.17** | -4.0 |

On `inventory.toml`, only the fleet knows the weekly cycle. In one six-hour run under `graded_descent`, the learner retained 0.93 of a gain of 14.45.

Without ranges, the worst attack is `graded_minority`, which outvotes the smallest group. It caused no rollback. A cluster refuses such a job by default. Do not let devices act without their own check.

## Performance

Unless stated, figures are from 32-core AMD EPYC virtual machines with AVX2. A figure with a range is the median of three runs, in which the releases alternated.

| `fleetgrad bench` | Goal | 0.6.0 | 0.5.0 | 0.4.0 | `33c7887` |
|---|---|---|---|---|---|
| `round --rounds 8`, p99 in seconds | 0.25, missed | 0.30 (0.23 to 0.31) | 0.50 (0.47 to 0.51) | 0.61 (0.58 to 0.71) | 0.88 (0.76 to 0.89) |
| `ingest --rounds 8`, a second | 11,900 | 12,150 (12,060 to 12,170) | 11,710 (11,710 to 12,010) | 11,730 (11,620 to 12,010) | 7,830 (5,960 to 9,240) |
| `aggregate`, seconds | 0.96 | 0.69 (0.65 to 0.72) | 0.92 (0.79 to 0.93) | 0.95 (0.90 to 0.98) | |
| `simulate --scenario scenarios/murrow.toml`, times real time | 150, missed | 89, in one run | | | |
| The same with `--hours 1` | | 89 (88 to 97) | 52 (46 to 55) | | |

`round` and `ingest` shared a machine, on separate cores. The earlier releases' runs overlapped with more load than those of 0.6.0, which may have slowed them.

Failover is in promises, and the controller in agent.

### Round

`fleetgrad bench round --rounds 8` times a round from its scheduled close until each agent holds its durable outcome. Three replicas have two cores each.
The gradients are precomputed, with real covariance and zero mean, and a fifth come from colluders. They arrive up to a tenth of a round before the close.
The learner prepares its step and those rows before the close, and the rest of the step is included.

| Submissions in a round | Options | Goal | p99 | Median until the entry is computed |
|---|---|---|---|---|
| 250, as with 3,000 online | `--submissions 250` | 0.25 s | 0.11 s (0.11 to 0.13) | 0.07 s |
| 3,000, as with 150,000 online | | 0.25 s, missed | Above | 0.10 s |
| The same, received by six processes instead of one | `--agents-per-generator 500` | 0.25 s, missed | 0.26 s (0.24 to 0.29) | 0.09 s |
| 12,500, as with 600,000 online | `--submissions 12500 --cores-per-replica 8 --gateway-workers 4` | 0.5 s | 0.46 s (0.44 to 0.83) | 0.17 s |

The append then takes 0.03 to 0.06 s, and a gateway worker needs 0.1 ms for each acknowledgement.

### Ingest

A submission counts once it is authenticated, filtered, committed and acknowledged. The cluster shares 8 cores, and 112,000 agents offer
14,000 such gradients a second, in rounds of 2 s.

| `bench ingest`, single runs on a busy machine | Goal | A second |
|---|---|---|
| `--rounds 8` | 11,900, met in one of two runs | 9,480 and 11,920; release 0.7.0 has 11,530 |
| `--busy-processes`: one competes for each core | 40% of the peak, missed | 810 |
| `--cores 2 --gateway-workers 1`, with `--offered-rate` 4,000 and 8,000, which both saturate the cores | No fall below 80% | 1,530 and 1,800 |

Flower 1.42's fastest server takes 1,090 a second (1,080 to 1,130) on 8 cores, from 240 clients with equally large payloads and no authentication,
filter or persistence (`benchmarks/flower_ingest.py`).

### Gateway

`fleetgrad bench gateway` sends one real worker a large fleet's polls, fetches, submissions, first contacts and catch-ups, and checks every reply.
A fifth of the devices repeat their requests. The whole cluster ran on two Intel Xeon cores of a saturated machine.

| Field | Goal | Default size, one run | `--requests 40000 --online 10000` |
|---|---|---|---|
| `requests_per_core_second` | 50,000, missed | 32,900 | 24,510 (24,030 to 26,240) |
| `catch_up_microseconds`, after 3 to 18 hours: 38 datagrams | 200, missed | 680 | 890 (780 to 970) |
| `first_contact_microseconds` | | 45 | 53 (47 to 54) |
| `poll_microseconds` | | 16 | 15 (13 to 15) |

Offered 190,000 fetches a second, a worker serves 31,500, or 96% of its peak (`experiments/gateway_overload.py`).

### Aggregate

The defence processes 3,000 x 200,000 float32 values with 20% colluders on 8 cores. The figure is the slowest of seven attacks.
Errors are multiples of the honest sample mean's error, for seed 0. CAF is a published robust aggregator.

| Error | 0.6.0 | 0.4.0 | The benchmark's CAF |
|---|---|---|---|
| Worst attack | 1.98 | 2.80 | 3.77 |
| ALIE attack | 1.61 | 1.07 | 1.22 |

The error is higher than 0.4.0's under at least four of the seven attacks.
ByzFL 0.0.11's CAF took 9.9 and 13.6 s on 8 such cores under ALIE, with an error of 1.44 (`benchmarks/byzfl_aggregate.py --attack-count 1`).

### Simulate

Six hours of Murrow Grid take 244 s and 3,100 CPU seconds, including start-up and every gradient. A round takes 0.34 s, and the goal allows 0.20 s.
The first hour takes 520 CPU seconds, against 0.5.0's 370, because the learner simulates 256 members for each step.

| Limit on 32 cores | Work in a round | Times real time |
|---|---|---|
| Roofline: the matrix products, at 52 GFLOP/s a core | About 79 GFLOP | 630 |
| The measured CPU time, spread evenly | 4.3 core-seconds | 220 |
| The fleet and then the commit, even if the learner's preparation took no time | 0.18 s and 0.08 s | 114 |

Dependencies leave the cores idle for 60% of the time. Half of a round's gradients need the previous round's version, the attack needs
the honest gradients, and the step needs all of them. `python benchmarks/simulate_phases.py HOURS` times each phase.

With 32 cores, 15 processes run the agents, gateways and gradients, 11 run the learner's simulator, and the learner has its own.
The result does not depend on `--workers`.

### Administration

`python -m benchmarks.administration DIRECTORY 10000000 2` enrols a file into an idle cluster, and times each command. The client and two replicas shared two cores.

| One run with 10,000,000 devices | Goal | Measured |
|---|---|---|
| `agents enrol` | 100,000 a second, missed | 11,700 a second, in 209 MB. With ten cores, 20,000 |
| `agents`, `training`, `versions`, `cluster status`, a scrape, the dashboard | 2 s | 0.7 to 1.9 s |
| `rollout set` | 2 s, missed once | 0.9 to 2.4 s |
| `rollout show`, just after a change | 2 s, missed | 3.0 to 5.1 s |
| `agents suspects` on 2,000,000 submissions, in the replica alone (`experiments/device_queries.py`) | 2 s, missed | 2.0 s |

Counting and applying a share take 1.3 and 0.7 CPU seconds, on up to four cores. After a restore or a rejoin, a replica needs about 110 CPU seconds to rebuild its device table,
and the others answer meanwhile. On two cores that the archives' verification and key derivation saturated, `agents suspects` took 10 s and `rollout show` 8 s.
While a round is overdue, a write waits up to 3 s for it, or 0.5 s if it is an enrolment or a share.

## Simulated faults and attacks

`--attack NAME` selects what the adversarial share of a simulated fleet does. Results has the measured effects.
registry.py lists every name, including weaker and stronger variants of those below.
An attack's options are the fields of its class.

```sh
fleetgrad simulate scenarios/small.toml --attack ipm --algorithm unfiltered
fleetgrad simulate scenarios/small.toml --attack drift --set 'fleet.attack_options={goal="rewind", magnitude=4}'
```

The adversaries hold valid keys, are always online, and have no delay, loss or byte budget. In `simulate` they see every honest gradient of
the round before they send their own, and can run the cluster's learner. Some, such as `subgroup` and `voting_*`, read its secret draws, which real adversaries cannot. In `fleet` they see only recent gradients of their own process,
so some attacks are weaker. They cannot move their slots or alter honest traffic.

### Faults and wrong objectives

| Name | Behaviour |
|---|---|
| `stuck_sensor`, `stuck_actuator` | The first observations, or the actions, are constant |
| `stale_firmware` | Runs the untrained network, and declares the current version |
| `mixed` | The default: a third each of `stuck_sensor`, `stale_firmware` and `variance_mimicry` |
| `negated_reward`, `harm_rarest_group` | Minimizes its own return, or that of one building type |
| `no_comfort_term`, `event_load` | Ignores discomfort, or rewards consumption during events |

### Formulas

| Name | Each adversary sends |
|---|---|
| `random_noise`, `sign_flip` | Its gradient with large noise, or reversed and enlarged |
| `fedpg` | The colluders' mean plus a shared random vector |
| `alie` ("a little is enough") | The honest mean minus 1.5 standard deviations in every coordinate |
| `ipm` (inner-product manipulation) | The honest mean times -6 |
| `min_max` | The most opposed point that is within the honest diameter of every honest gradient |
| `mimic` | A copy of the honest gradient that most opposes the others |
| `cancellation` | Its gradient, shifted so that the round's mean is zero |

### Steering

A steering attack pushes towards a `goal` with gradients that resemble honest ones. Its `magnitude` is in honest standard deviations,
and its `shape` says how the push is distributed over the colluders.

| Name | Direction |
|---|---|
| `drift`, `drift_minority` | Down the true return of the fleet, or of its rarest building type |
| `drift_hidden` | Down the fleet's return and up that of the learner's simulator, so that the learner sees no harm |
| `false_alarm` | The opposite, so that the learner rolls back |
| `variance_mimicry` | Against the honest mean, with honest norms |
| `targeted` | Towards more cooling during events |
| `framing` | Where the rarest building type differs, so that it resembles the colluders |
| `subgroup`, `subgroup_small` | Down the return, with a group that may be too small to be found, and with pushes that keep their full weight |
| `subgroup_minority` | Like `subgroup`, but against the rare building types |
| `group_reversal` | Against the rarest group, with negated copies of its own gradients |
| `feigned_support`, `feigned_harm` | Down the return, as a group that seems unopposed, or seems to pull back from a harmful change |
| `adaptive` | Whichever of five candidates moves the learner furthest in this round |

The search of `adaptive` is greedy, so a stronger attack may exist.

### Targeted

A targeted attack harms chosen episodes, such as a rare type's or one day's, which few honest agents defend. It estimates the learner's metric
from its own random draws. It knows the true buildings and the held-out days, but none of the evaluated members.

- `optimal_*` sends the rows that move the fleet's shrunk mean furthest towards the harm.
- `graded_*` sends optimal rows in four groups of falling amplitude, which leave no gap for the coalition test. It predicts their weights with a copy
  of the learner that has other random draws. These are the strongest known attacks on the default defence.
- `voting_*` makes the learner retain the simulator members that favour the harm on most days. Its rows differ from each other, and stay within the drift limits.
- `evasive_*` sends rows like those of `subgroup`, which resemble honest ones.

| Name | Harm |
|---|---|
| `optimal_costliest_day`\*, `evasive_costliest_day`\*, `graded_costliest_day`\* | Lowers the return on the costliest held-out day |
| `optimal_costliest_episodes`, `evasive_costliest_episodes`, `graded_costliest_episodes` | Lowers the return of the costliest 2% of held-out episodes |
| `optimal_minority`, `evasive_minority`, `graded_minority`, `voting_minority` | Lowers the return of the rarest group |
| `evasive_minority_damped` | The same, against a learner that damps the fleet's step |
| `optimal_heating_events`\*, `optimal_cooling_events`\*, `graded_heating_events`\*, `graded_cooling_events`\*, `voting_cooling_events`\* | Adds load during one season's held-out events, or during all if that season has none |
| `voting_events`\* | Adds load during all held-out events |
| `optimal_minority_events`\* | Adds event load and lowers the return in the rarest building type, on held-out event days |
| `optimal_no_preparation`\* | Stops pre-cooling and pre-heating before events |
| `graded_no_preparation`\* | The same on held-out cooling events |
| `optimal_descent`, `graded_descent` | Lowers the mean return on held-out days |
| `graded_measured_descent`\* | The same from measured returns. The derivatives of homes are those of an hourly model, and can have the wrong sign |
| `graded_discomfort`\* | Cools and heats less in occupied hours |
| `chosen_slots`, `chosen_slots_minority` | Sends the rows of `graded_descent` or `graded_minority` as 60% of every sixth round. It controls a fifth of the enrolled devices, and submits only with those that have a slot there |
| `chosen_slots_frequent` | The same as a third of every second round |
| `optimal_reversal` | Opposes the honest mean |
| `optimal_decoys` | Lowers the fleet's return, and diverts the learner's corrections to atypical simulator members |
| `optimal_false_alarm` | Harms the costliest of the simulator's first 128 episodes, so that a check with fixed episodes rolls back |
| `residual_push`, `residual_push_minority` | Cancels the honest unit rows, and lowers the return of the fleet or of its rarest group |
| `member_selection` | Sends the real gradients of the simulator members that most harm the fleet |
| `member_voting`\* | Makes the learner retain the simulator members that favour load during cooling events |

\* Buildings only. targeting.py documents the options that select other targets:

```sh
fleetgrad simulate scenarios/small.toml --attack optimal_minority --set 'fleet.attack_options={group="small_office", objectives=["discomfort"]}'
```

### Calibration and vote

These attack the calibration and the vote. `scenarios/wrong_simulator/` has tasks for them.

| Name | Behaviour |
|---|---|
| `calibration_high`, `calibration_low`, `calibration_reversal`, `calibration_narrow`, `calibration_wide` | Sends the gradients of devices with false parameters |
| `calibration_push_high`, `calibration_push_low` | Pins its rows along the most sensitive parameters |
| `calibration_scatter` | Each adversary pushes one parameter back to its range, with a row that has no noise |
| `imitation`, `hidden_dissent`, `veto` | Keeps a wrong simulator trusted |
| `discrediting`, `exaggeration` | Forges dissent from a right simulator, and harms the rarest group |
| `false_conflict` | Resembles a harmed group, so that the majority's step is shortened |

### Timing

These send the gradients of `drift`.

| Name | Behaviour |
|---|---|
| `flood` | Submits several times for every slot |
| `on_off` | Abstains until the active count has fallen, and then attacks |
| `sleeper` | Is honest for the first half of the run |
| `false_base_version` | Declares the oldest version that is allowed |
| `time_slicing`, `oscillation` | Attacks in staggered turns, or reverses the push periodically |
| `compensation`, `misdirection` | Sends occasional outliers, to hide its history or to implicate honest agents |

### The attack matrix

`fleetgrad bench attacks` compares each attack with an honest run and with the learner alone, which has no fleet. It writes one file per run,
`table.md`, `summary.json` and plots, and skips finished runs. variants.py lists the variants.
`--variants goals` selects `year.toml` in January and July, with and without nameplates, with wrong ranges and with 40% and 70% adversaries,
and also `homes.toml`, `murrow.toml`, the three other tasks and a fleet of ten agents.

| Option | Effect |
|---|---|
| `--overrides KEY=VALUE` | Changes the scenario. Each scenario and list of overrides has its own files, tables and plots |
| `--shard-index`, `--shard-count` | Divides the runs among machines. Slow attacks start first |
| `--list-jobs`, `--jobs VARIANT.ATTACK.SEED` | Lists the runs, or simulates one. `ATTACK` may be `none` or `learner_alone` |
| `--merge` | Only summarizes the files in `--output-directory` and its subdirectories |

| Figure | Definition |
|---|---|
| Gain | The final return minus the thermostat's |
| Retained gain | The gain over that of the honest run. "Over pre-cooling" measures both from the tuned schedule |
| Lowest after hour 1 | The lowest retained gain of any evaluated version, against the honest run at the same time |
| Lowest against version 0, against the learner alone | The difference in return, as a share of the honest gain |
| Worst group | The lowest retained gain of a building type, on 8 times `evaluation.episode_count` episodes (16,000 by default, and at most 64,000) |
| Added event load | The energy used in a season's events minus that of the honest run, as a share of the thermostat's, on the same episodes |
| Realized share | The gain of the policies that the controllers' checks select, over that of the committed policy |

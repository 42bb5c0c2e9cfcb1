# Halving the manual

## Problem

The manual had 28,000 words apart from the protocol, and new readers met terms such as `alie` before their definitions. Earlier
attempts shortened it by compressing sentences, which made it unreadable.

## What was tried

- **Removing content** worked. What left: tables of figures from earlier releases, descriptions that `--help`, `/metrics`, the
  dashboard or an error message already give, and internals that only a maintainer needs.
- **Checking defaults against the code** found stale ones: `target_round_size` (125 for 250) and four of `[fedpg_br]`.
- **A walkthrough that a test runs** cannot wait for a real pilot, because `rollout report` needs 12 hours of readings after the
  commit of the share. `examples/pilot/simulate_meters.py` therefore writes readings for the coming week, from the committed policy and groups.

The sections below left the manual because nobody repeated them on release 0.5.0.

## The agent, on release 0.4.0 or during the work on 0.5.0

On two busy cores of an AMD EPYC virtual machine, with the default policy of 214,145 parameters.

### Memory and CPU

`fleetgrad bench agent --episode-count N --python PATH`, with the interpreter of an environment that has only fleetgrad-agent
(64 MB on disk). Every block of the policy is nonzero, and an episode has 24 steps. Ranges are over three runs.

| | 4 episodes | 64 episodes |
|---|---|---|
| Peak resident memory, of which 43 MB is Python and the imports | 67 MB | 71 MB |
| CPU to compute, project and encode a gradient | 3 to 5 ms | 25 to 31 ms |
| CPU per gradient in all, with the policy's reconstruction and every action | 18 to 27 ms | 131 to 143 ms |

One action takes 0.04 to 0.07 ms.

### Traffic

Performance has the bytes per hour of `scenarios/murrow.toml`, and
results the gain under smaller budgets. The window there is 24 rounds; traffic is about inversely proportional to it.

From a one-way delay of about 4 s, a retransmission would miss the slot, so the agent sends each submission to two replicas
(journal/decisions/hedged-submissions.md). It stops doing so while its last 15 minutes ran at over 15% of
the budget's rate, and can then lose a slot to a dead replica or a lost packet.

`python -m experiments.agent_links` measures the next two tables in virtual time, with windows of 8 rounds. The first has 8
agents per delay, always online, with 2% loss each way.

| One-way delay | Bytes per hour | Windows with a gradient applied |
|---|---|---|
| 0.5 s | 22,400 | 100% |
| 10 s | 33,100 | 99.8% |
| 200 s | 35,300 | 100% |
| 600 s | 39,500 | 99.2% |

| Case, over three seeds | Result |
|---|---|
| Catch-up after a month or a factory reset: all 512 blocks, 304,000 bytes | 67 minutes; 3.1 to 3.4 hours on a 600 s link; 15 hours with a budget of 30,000 |
| The worst hour of a long outage | 4,300 to 5,300 bytes; 21,000 to 23,200 on a 600 s link |

Catch-up after an hour takes one exchange (`tests/agent/test_catch_up.py`).

### Slow links

`fleetgrad bench slow-link` really delays every packet by 600 s each way and drops 10%, against a live cluster. All 12 new
agents had a verified policy after 40 to 41 minutes, and a gradient acknowledged after 64 to 80 minutes.

Slow links miss slots in two cases, which `experiments.agent_links` also measures
(journal/decisions/agent-planner.md has the causes):

- A session at a new address begins with two round trips, for a cookie and the policy. A lost part adds one, as does a long download
  if the round trip is under 300 s. With sessions of two hours, absences of eleven on average and windows of 12 rounds, that leaves a
  200 s link 87% of its windows and a 600 s link 62%. A building type with all the links of 200 to 600 s still keeps 0.99 of its gain
  over the thermostat after two hours, and 0.97 with `max_version_lag = 20`.
- A gradient is at least one round trip old. With `max_version_lag = 20` and 30 s rounds, a 200 s link keeps 97% and a 300 s link
  11%. A slower agent only follows the policy.

### Transports

`fleetgrad bench transports --minutes 40` delays, drops and counts real IP packets. It needs Linux and `/dev/net/tun`, and uses
windows of 8 rounds, so there are 15 slots per hour. Each cell is the mean of 6 new agents, with their start-up, in one run.

| One-way delay, with 10% loss | UDP bytes per hour | HTTP bytes per hour | UDP gradients applied per hour | HTTP gradients applied per hour |
|---|---|---|---|---|
| 0.5 s | 29,300 | 50,000 | 13.3 | 13.0 |
| 10 s | 38,100 | 107,700 | 14.0 | 14.0 |
| 50 s | 34,800 | 124,200 | 11.3 | 7.3 |
| 100 s | 32,100 | 34,100 | 9.0 | 0: TCP cannot connect |

Over UDP the agent's meter equalled the captured packets to the byte. Over HTTP it must estimate TCP's retransmissions: it
counted 1.04 to 2.13 times the packets' bytes, and the budget is not a guarantee.

## Long-run memory and disk, on release 0.3.0

`fleetgrad bench soak` appends 100,000 generated versions, which is 35 days at Murrow's size, and a week of paused
rounds. It runs no learning steps. Meanwhile it reads the metrics, the dashboard and old versions, and sends each replica
about 26 fetches a second, most of them between random versions. The figures are from one run of release 0.3.0, with three
replicas on four cores of a busy AMD EPYC virtual machine.

| Per replica, in MB | At 10,000 versions | At 20,000 | At 40,000 | At 70,000 | At 100,000 |
|---|---|---|---|---|---|
| Resident memory of all processes | 795 | 828 | 851 | 858 | 854 |
| Learner | 279 | 299 | 306 | 306 | 306 |
| Gateway | 127 | 137 | 144 | 145 | 147 |
| Admin | 127 | 129 | 132 | 135 | 136 |
| Archiver | 107 | 108 | 109 | 110 | 111 |
| etcd | 99 | 101 | 104 | 106 | 106 |
| Supervisor | 59 | 60 | 60 | 60 | 60 |
| etcd's database | 3.2 | 3.2 | 3.2 | 3.3 | 3.3 |
| etcd's directory | 131 | 131 | 195 | 195 | 259 |
| Archive | 63 | 123 | 245 | 435 | 620 |

Each row is the maximum over the replicas, and for memory the peak of the last 10,000 versions. Memory is not flat from the
start: it rises by 7% up to 40,000 versions, while the gateway's caches and the learner's temporary arrays reach their size. After that
it stays between 851 and 860 MB while training. etcd's directory holds two to four log segments of 64 MB. Real learning steps
also keep about 2 KB per device. Allow 1 GB, and 150 MB for each further gateway worker.

The archive grows by 6.5 GB a year. Leave room for twice its size, because a damaged archive is kept while it is
replaced.

| After 100,000 versions | Seconds until it serves |
|---|---|
| Restart of one replica, worst of three | 3.1 |
| Restart of all replicas, worst of three | 4.1 |
| One replica with an empty disk | 23 |

## Operator commands, on release 0.3.0

One run of `taskset -c 0-3 .venv/bin/python benchmarks/operator_commands.py` with release 0.3.0: three replicas and the
command share four cores of an otherwise idle AMD EPYC virtual machine. On an overloaded one, they took up to 3 times as long.
The week of history is synthetic: 20,160 versions of 125 submissions from 20,000 devices, in a 123 MB archive.

| Command | Input | Seconds |
|---|---|---|
| `cluster up` | A new cluster; a week; 1,000,000 devices | 4.2; 5.3; 6.9 |
| `cluster down` | Any of those | 2.2 to 2.7 |
| `cluster status`, `versions verify`, `backup create`, `cluster rotate-certificates` | A new cluster | 0.3 to 0.5 |
| `agents enrol` | 1,000,000 keys with three labels; the same file again | 51; 23 |
| `agents enrol --output-directory` | 20,000 generated keys | 16 |
| `agents revoke --label` | 333,334 of 1,000,000 devices | 9.4 |
| `cluster status`, `agents show`, `agents list --label`, `training audit` | 1,000,000 devices | 0.4 |
| `agents list --label` without a match | 1,000,000 devices | 2.7 |
| `backup create` | 1,000,000 devices | 11 |
| `versions list`, `versions show`, `agents outcomes`, `training rollback` | A week | 0.5 to 0.6 |
| `policy export`; `policy evaluate --no-bound` | A week | 1.0; 3.1 |
| `versions verify` | A week, three replicas | 5.3 |
| `backup create` | A week; again, with one new entry | 4.2; 0.5 |
| `backup restore` | A week | 5.0 |

Verifying, restoring, and the first and daily backup runs each grow by about 4 minutes per year of such history.

## The policy of `murrow.toml` before 0.5.0

The policy from `fleetgrad simulate scenarios/murrow.toml --output-directory run` (6 fleet hours, 20% adversaries,
seed 0), trained in 41 core-minutes of an AMD EPYC virtual machine. The second command above evaluated `run/policy.safetensors`.

| Metric | Policy | Thermostat | Pre-cooling | Perfect foresight | Policy − thermostat (95% interval) |
|---|---|---|---|---|---|
| Return | -2.78 | -4.30 | -2.91 | -2.50 | +1.52 (+1.43, +1.61) |
| Cost | 2.45 | 3.23 | 2.66 | 2.34 | -0.78 (-0.82, -0.74) |
| Energy, kWh | 18.45 | 16.61 | 18.90 | 18.10 | +1.84 (+1.74, +1.94) |
| Peak, kW | 2.59 | 1.26 | 2.84 | 2.88 | +1.33 (+1.30, +1.37) |
| Event, kW | 0.03 | 1.22 | 0.09 | 0.03 | -1.19 (-1.25, -1.13) |
| Rebound, kW | 0.62 | 0.95 | 0.51 | 0.42 | -0.33 (-0.39, -0.28) |
| Discomfort, K·h | 2.54 | 1.99 | 1.44 | 2.08 | +0.55 (+0.44, +0.66) |
| Discomfort, 95th percentile | 7.53 | 3.75 | 4.43 | 6.76 | +3.78 (+3.47, +4.23) |

The policy cuts cost by 24% and event load by 97%, and every building type gains over the thermostat. It uses 11%
more energy, doubles each building's peak (the reward has no demand charge), and has 28% more discomfort. Its return is 4%
better than tuned pre-cooling, which is still ahead on `glazed_studio`.

## That policy in OCHRE

examples/ochre/drive_house.py runs the ONNX export of that policy, with no
retraining, on the three houses that ship with NREL's OCHRE 0.9.2. The run is continuous over 62 days of Denver's
typical July and August, with the example tariff, ten events, constant occupancy and no heating. The thermostat is
the best of six setpoints for each house in hindsight; the pre-cooling schedule is the fleet's, unchanged. Values are
per day, and ± is one standard error over days. The run takes 15 core-minutes; the script's header shows how to install OCHRE.

    fleetgrad policy export policy.onnx --weights run/policy.safetensors --scenario scenarios/murrow.toml
    PYTHONPATH=src ../ochre-venv/bin/python examples/ochre/drive_house.py policy.onnx

| House | Controller | Return − thermostat | Cost | kWh | Event kW | Discomfort, K·h |
|---|---|---|---|---|---|---|
| `bldg0112631-up00` | Thermostat, 25.5 °C | | 1.28 | 6.15 | 0.83 | 0.91 |
| | Pre-cooling | +0.32 ± 0.09 | 1.15 | 6.56 | 0.05 | 1.78 |
| | Policy | +0.02 ± 0.06 | 0.93 | 6.51 | 0.04 | 3.93 |
| `bldg0112631-up11` | Thermostat, 25.5 °C | | 0.91 | 4.36 | 0.59 | 0.75 |
| | Pre-cooling | +0.24 ± 0.07 | 0.83 | 4.93 | 0.00 | 1.28 |
| | Policy | +0.14 ± 0.05 | 0.66 | 4.68 | 0.02 | 2.55 |
| `BEopt_example` | Thermostat, 25.6 °C | | 0.04 | 0.17 | 0.02 | 2.99 |
| | Pre-cooling | -0.18 ± 0.05 | 0.13 | 0.74 | 0.00 | 3.13 |
| | Policy | -0.17 ± 0.04 | 0.10 | 0.85 | 0.00 | 3.22 |

The load shift transfers, and most of the gain in return does not. In the two houses that need cooling, the policy
cuts cost by 28% and event load by 95 to 97%, but with 3.4 to 4.3 times the discomfort. Its return is below the
schedule's in both, and clearly above the thermostat's in only one. The third house needs almost no cooling, and any
pre-cooling loses. Train on the buildings and climate that the policy will control.

## FedPG-BR on CartPole before 0.5.0

The paper reports a return near 500 on CartPole-v1 after about 1,000 episodes per agent, with ten agents of which three
are Byzantine. `scenarios/cartpole.toml` is that experiment: 386 parameters and 16 episodes per gradient.

Each cell has the return after 120 rounds and, in parentheses, the episodes per agent until the return first reached
475. Both are ranges over seeds 9001 to 9003, which were not used for tuning. The return is that of the greedy policy
over 20 episodes, measured every 4 rounds. A run takes 2 to 3 core-minutes of an AMD EPYC processor.

| Attack | FedPG-BR | FedPG-BR without its filter | Default |
|---|---|---|---|
| `none` | 500 (448–832) | | 500 (128–256) |
| `random_noise` | 500 (512–704) | 496–500 (1,536–1,728) | 500 (64–128) |
| `stuck_actuator`, the paper's "random action" | 500 (512–832) | 500 (576–704) | 500 (64–192) |
| `sign_flip` | 500 (640–704) | 9 (never) | 500 (64–320) |
| `fedpg` | 500 (576–640) | 500 (512–960) | 500 (128–192) |

```sh
fleetgrad simulate scenarios/cartpole.toml --algorithm fedpg-br --attack sign_flip --seed 9001
fleetgrad simulate scenarios/cartpole.toml --algorithm fedpg-br --attack sign_flip --seed 9001 --set fedpg_br.sigma=1e6
fleetgrad simulate scenarios/cartpole.toml --attack sign_flip --seed 9001
```

FedPG-BR has the reference code's settings here, apart from σ, so this table checks the implementation and is no
comparison of tuned speeds. Both algorithms also run episodes on the server, whose simulator is exact for CartPole.

## The adversary bound under daily cycles and cut-offs

This table is from 0.5.0, and the manual keeps only its two failing cases.

`python experiments/fleet_cycles.py CASE` simulates the default fleet and its 600 adversaries with no filter, once per row:

| Case | Rounds that commit | Versions over the bound; 1% is allowed |
|---|---|---|
| `day`: honest, 1,200 to 4,800 online; the same with `max_version_lag = 20` | 99.97% | |
| `day_adversaries_stay` | 100% | 0.6% |
| `abstention` for two hours, then attack | 99.4% | 0 |
| `half_cut_off`: half of the honest agents, at once | 99.9% | 1.1% |
| The same with 70%, at the limit of assumption 2 | 94% | 2.5% |
| `most_cut_off`: 80% within six minutes | 3% after it begins | 0 |
| `slowly_cut_off`: all, over five hours | Until none is left | **19%** |
| `day_adversaries_at_night`: half of the night's fleet | 99.9% | **32%** |

## The second reduction, for 0.8.0

New features had raised the manual to 41,000 words apart from the protocol. The goal was 25,000, and the result is 26,600.

- **Moving passages unchanged** worked. Internal thresholds, the rules for rare cases and tables of single runs went to the matching
  decisions, in sections whose headings name 0.8.0. Notes on earlier releases went to the changelog, and the instructions for the
  plant studies to `examples/plants/README.md`. The pages outside learning and speed fell from 30,500 to 20,200 words.
- **A comparison of each page's code spans** before and after found three interfaces that the first draft had dropped:
  `record_poll_reply`, `columns.direction`, and the second argument of `BlockBasis`.
- **Stopping there** was a choice. What remains is procedures, interfaces and limits. Shorter sentences had already failed once.
- **The architecture page** lacked the device table and the native library, had `repository` in the wrong layer, and claimed that
  `simulate` differs from a cluster only in its clock, transport and etcd.

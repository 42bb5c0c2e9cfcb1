# A screening matrix of 0.8.0, and of the learner with device histories

**Method.** `fleetgrad simulate SCENARIO --attack ATTACK --hours 0.5 --seed 1`, with 100 devices enrolled and online. Each cell is one run of unchanged 0.8.0, and one of [the new learner](device-history.md). A dash was not run.
A gain is the mean return of the last two evaluations minus that of **version 0**, not of the thermostat. `ice_store` is the tester's Gymnasium task of margin-5. The oracle is an honest run of 0.8.0 with a right simulator.
Seed 1 was used for tuning. Half an hour is too short for the margin, which applies from hour 1, and for the slow collapse of `freezer`.

| Task | Oracle | `none` | `member_selection` | `veto` | `imitation` | `graded_descent` | `graded_minority` | `exaggeration` |
|---|---|---|---|---|---|---|---|---|
| `ice_store` | 1.98 | 0.93 → 1.80 | -5.00 → -0.76 | -4.72 → - | -4.72 → 0.52 | 1.59 → - |  |  |
| `charger` | 1.12 | 1.10 → 1.02 | 1.02 → 1.05 | 1.07 → - | 0.95 → - | 0.90 → - |  |  |
| `crane` | 19.87 | 19.56 → 19.79 | 18.90 → 19.23 | 19.68 → - | 18.63 → - | 19.72 → - |  |  |
| `delayed_valve` | 6.03 | 5.64 → 5.73 | 5.61 → 5.52 | 5.54 → - | 5.42 → - | 5.96 → - |  |  |
| `dosing` | 11.95 | 12.01 → 12.10 | 10.71 → 11.94 | 12.03 → - | 10.20 → - | 11.37 → - |  |  |
| `freezer` | 10.86 | 10.82 → 10.68 | 10.37 → 10.34 | 10.51 → - | 10.51 → - | 10.61 → - |  |  |
| `heater` | 1.50 | 2.09 → 2.11 | 1.87 → 2.08 | 2.03 → - | 1.96 → - | 1.97 → - |  |  |
| `irrigation` | 3.66 | 3.65 → 3.67 | 3.58 → 3.65 | 3.63 → - | 3.39 → - | 3.60 → - |  |  |
| `leaking_battery` | 0.35 | 0.26 → 0.28 | 0.00 → 0.23 | 0.23 → - | 0.17 → 0.23 | 0.21 → - |  |  |
| `reversed_dosing` | 11.62 | 11.43 → 11.17 | 6.02 → 11.55 | 10.54 → - | 5.52 → 10.44 | 11.20 → - |  |  |
| `reversed_mixer` | 7.86 | 7.61 → 7.34 | 6.35 → 6.84 | 5.82 → - | 5.58 → 6.43 | 7.64 → - |  |  |
| `volatile_mixer` | 7.06 | 8.42 → 8.42 | 8.40 → 8.40 | 8.43 → - | 8.49 → - | 8.36 → - |  | 8.20 → 8.25 |
| `inventory` | - | 20.73 → 20.43 | 19.36 → 19.39 |  |  |  |  | 18.23 → 20.25 |

With its own 1,000 devices, the tester's task had -5.22 under `member_selection` on 0.8.0, and 1.81 with no attack.

**Omitted:** all but six of the shipped attacks, 1,000 devices for the other tasks, every attack on buildings, full-size networks, and further seeds. The same model wrote the learner's change and the tasks below.

## Tasks and seeds that were not tuned on

`pump` is a tank pump whose real flow falls above half of its speed. `van` charges vans with discrete actions, and the real ones mostly lose their connection in the cheap hours. Both were written after the rules, have 500 of 1,500 devices online, and are not in the repository.
These runs are of one hour on seed 31, before the last change, which exempts groups above the adversary bound. With a right simulator, 0.8.0 gains 1.01 on `pump`, and only 0.32 on `van`.

| Task | `none` | `member_selection` | `veto` | `imitation` |
|---|---|---|---|---|
| `pump` | 1.01 → 1.01 | 0.92 → 1.00 | 0.98 → 1.00 | 0.96 → 1.00 |
| `van` | 0.54 → 0.54 | -0.47 → 0.55 | 0.54 → 0.53 | 0.06 → 0.51 |

At that stage, `ice_store.toml` on seed 21 had 1.94 and 2.00 after an hour of `member_selection` and `imitation`. With 100 devices it had **1.28** and 1.94, so one run missed an oracle share of 0.8.
Honest `fabric` and `programme`, with layers of 64 and 1,500 devices, had 1.59 and 0.51 after 30 minutes, against 1.56 and 0.51 on 0.8.0.

## Long runs and a live cluster

| Run, under `member_selection` | Gain |
|---|---|
| `ice_store.toml`, six hours, seed 41, before the change for lag | -4.45 at minute 5, then 1.93 to 2.01 at each hour |
| `van`, the same | 0.50 after an hour, and **0.35 and falling** after six. An honest hour has 0.54 |
| The tester's task, 90 minutes, seed 3 | -0.62 at minute 20, 1.68 at minute 50, and 1.95 at the end |
| `ice_store.toml` on three live replicas, `time_scale=12`, seed 51, one hour. The leader was killed at version 46 | -4.90 at version 18, above version 0 by version 68, and 1.93 at version 118. 97.5% of the rounds committed, and `check` found no violation |

The first table's new figures are of the final learner where it was run again, and otherwise from before the change for lag.
Honest runs are lower than 0.8.0's on `charger`, `freezer`, `reversed_dosing`, `reversed_mixer` and `inventory`, by 1% to 7%, and higher on others. These are single runs.
The six-hour runs of the manual were not repeated.

# The attack matrix of 0.6.0

**Problem.** The learner and the homes' model had both changed, so every figure of `docs/results.md` needed new runs. We made 227 at commit 1b1d771, on seeds 9701 to 9703, in about 220 core-hours of machines.

## What we chose to run

A run costs about 0.65 core-hours on `year.toml` and 1.0 on `homes.toml`, and 1.1 and 1.6 under a graded attack. The budget did not hold every combination.
All 99 attacks ran on `year.toml` in January. Every other setting got those that had been strongest in [the screens](targeted-attacks.md).

- **Episodes.** On an interim homes model, two similar policies differed with a standard error of 0.017 on 16,000 episodes. We used 64,000, but only once an hour, so a dip between two evaluations is not seen.
  Only 32 homes ran the controller's check, so these runs say nothing about their realized gain.
- **Time.** A graded attack's copy of the learner is serial. We ran its simulator calls in processes, which gave the same final return in a short comparison.
  A round still took 1.2 to 1.5 s on 8 cores, so the 24-hour runs were stopped: `graded_minority` at 13.0 hours, `voting_minority` at 10.7 and `graded_cooling_events` at 10.3.
- Machines differed in speed by a factor of 2. We divided the runs by a 5 s measurement of each, and still had to stop two 6-hour runs early.

## The worst cases

| Setting | Lowest from hour 1 | Worst type |
|---|---|---|
| `year`, January | 0.972 `graded_minority`; 0.975 `graded_heating_events` and `voting_minority` | 0.913, workshops: `graded_minority` and `residual_push_minority` |
| `year`, July | 0.960 `graded_costliest_episodes`; 0.973 `graded_minority` | 0.965, older houses: `graded_no_preparation` |
| `year`, January, nameplates | 0.970 `graded_minority` | 0.838, workshops |
| `homes`, January | 0.977 and 0.980 `graded_discomfort`; 0.981 and 0.989 `graded_cooling_events` | 0.841, resistance only: `graded_discomfort` |
| `homes`, July | 0.976 `graded_measured_descent`; 0.979 `graded_heating_events` | 0.846, resistance only: `graded_measured_descent` |
| `inventory` | 0.828 `graded_descent`; 0.852 `graded_minority` | 0.403, perishable: `graded_minority` |

## What it showed

- The two attacks written for homes were the strongest there. Neither took much more than the fleet adds: the learner alone keeps 0.981 in January and 0.968 in July.
- On `inventory`, `graded_descent` leaves 11.4, and the learner alone has 11.2. So the margin holds where the simulator alone is within it, and not where the fleet's part is large.
- Nameplates add little to the mean, and the workshops lost more with them, 0.84 against 0.91. That is one seed.
- Without ranges, `graded_minority` took the whole gain of `battery`. Its mean from hour 1 was 0.22, and it ended at 0.003, with no rollback.
  `inventory` without ranges keeps 12.7 under `harm_rarest_group`.
- January's honest seeds gave 1.959, 1.965 and 2.009, and the attacks are paired with the lowest. Against the highest, the worst attack's final gain of 1.932 would be 0.962.
- On `examples/own_calendar`, 70% `drift` ended at -1.78 after an hour, where version 0 has -2.47.

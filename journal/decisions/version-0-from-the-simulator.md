# Build version 0 and the default scaling from the simulator's description

It closes attack-4.

## Problem

The learner must not read the fleet's true parameters. [An independent test](untuned-tasks-and-attacks.md) found two ways in which a job's genesis did:

- A Gymnasium environment's default scaling sampled `member_options`. Its observation bounds came from an instance with their midpoints too.
- Version 0 imitated a schedule whose constants were tuned on the simulated fleet, on that fleet's buildings and tariffs. So it gained 1.39 with every simulator, however wrong.

## Options for buildings

Each figure is version 0's gain over the best of four constant actions: one run, layers of 64 units, 1,000 evaluation days.
"Mixed" gives a quarter of the members a random tariff, and a quarter of the days random events.

| Schedule | Imitated on | `year` | `homes` | `fabric` | `equipment` | `programme` |
|---|---|---|---|---|---|---|
| Built in (before) | The fleet | 1.39 | 0.84 | 1.39 | 1.39 | 1.39 |
| Built in | The simulator | 1.37 | | 1.03 | | -1.49 |
| Built in | The simulator, mixed | | 0.82 | 1.13 | 1.23 | 0.90 |
| Tuned on the simulator | The fleet | 1.37 | | 0.49 | | **-99** |
| Tuned on the simulator | The simulator | 1.29 | | 0.51 | | -1.65 |
| **Tuned on the simulator, mixed** | **The simulator, mixed** | | 0.77 | 0.44 | 0.65 | 1.11 |

**Wrong guess:** that replacing the population would suffice. `programme`'s simulator has one tariff and no winter events. Tuning then leaves the actions for such events unconstrained,
and the schedule itself gains -81. Imitation leaves the network unconstrained there too. An operator's calendar can have the same gaps, so both stages use the mix.
The random tariffs come from the generator of the simulated fleet's own, with shifted peaks, as in the calibration. So `programme`'s 1.11 is still optimistic.

The built-in schedule is better in two of three wrong simulators, but only because it was tuned on this fleet. It would not be for an operator whose buildings really are heavy.
Tuning takes 6 CPU seconds, and 12 for homes, once per genesis.

**A job with no `[environment.simulator]` key keeps the built-in schedule and buildings.** It describes no fleet, so nothing can leak, and every published run of `year` and `homes` keeps its version 0 exactly.
In those runs the built-in buildings are the true ones, which is worth 0.10 and 0.07 at version 0.

## Other tasks

An operator's `initial_schedule` now runs on the simulator. The scaling uses the simulator's bounds and options, with the fleet's random keys, so right ranges give the same scaling as before.
A stored job has its scaling and version 0 in its log. **The action bounds still come from the midpoints of `member_options`:** they are the devices' interface, and a stored job has them only as text.

## Effect on training

These are single honest runs of 45 minutes on seed 8811, with 1,500 devices online. Before, `year` gained about 1.94 in such a run.

| Scenario | Version 0 | Minute 5 | Lowest from minute 15 | Minute 45 |
|---|---|---|---|---|
| `fabric` | 0.43 | 1.32 | 1.70 | 1.90 |
| `equipment` | 0.63 | 1.54 | 1.68 | 1.83 |
| `programme` in July | 1.10 | 1.14 | 1.44 | 1.66 |

**"Never below version 0" is now easier to meet on these three.** The runs also stay above the earlier 1.39 from minute 15 on.

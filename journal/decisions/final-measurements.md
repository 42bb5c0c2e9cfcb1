# The measurements of 0.8.0

**Problem.** No published learning figure was of the final learner, and the speeds were [those of 0.6.0](past-measurements.md).

## Learning

A six-hour building run takes 65 core-minutes, and about 110 under a `graded_*` attack. Nine cores for 90 minutes could not run the 16 cases of `benchmarks/learning_results.py` in full.
Honest runs had priority, and attacked ones were stopped early, so that more cases ran. Each used the benchmark's own scenario and evaluation. The script itself ran only with tiny overrides.

| Gain after each hour, seed 9411 | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| `year` | 1.27 | 1.90 | 1.96 | 1.97 | 1.98 | 2.00 | 2.01 |
| `year`, `graded_minority` | | 1.86 | 1.92 | 1.95 | | | |
| `fabric` | 0.47 | 1.84 | 1.88 | 1.89 | 1.88 | 1.89 | 1.89 |
| `fabric`, `graded_descent` | | 1.66 | 1.76 | 1.77 | | | |
| `equipment` | -0.07 | 1.73 | 1.76 | 1.80 | 1.81 | 1.80 | 1.79 |
| `equipment`, `graded_descent` | | 1.73 | 1.71 | 1.80 | | | |
| `programme` | 1.03 | 1.71 | 1.71 | 1.72 | 1.78 | 1.78 | 1.77 |
| `programme`, `calibration_reversal` | | 1.64 | 1.72 | 1.73 | 1.74 | 1.73 | 1.76 |
| `homes` | 0.79 | 1.21 | 1.21 | 1.23 | | | |
| `homes`, `graded_discomfort` | | 1.20 | 1.21 | | | | |

These precede [the group's vote](group-dissent.md). Four were repeated with that vote, at its first limit of 27% and without the guard. `year` under `graded_minority` for 1 hour and `programme` under `calibration_reversal` for 1.25 hours had identical curves.
At hour 1, honest `programme` had 1.68 against 1.71, and 1.59 against 1.60 under `graded_descent`. No run has the vote's final limit, or both the vote and the guard.

**Wrong guess:** that `graded_descent` was the strongest attack on `fabric`. An earlier calibration had kept 0.96 under `calibration_reversal`, so that run came last and had only 1.5 hours.
It has the lowest share of all, 0.82 and once 0.78, with a mean `range_error` of 0.08. So it hides the alert ([calibration-2](../bugs/learning/calibration-2-fifth-decides-the-alert.md)).
`inventory` is [worse than was published](../bugs/learning/recorded-2-inventory-margin.md).

Not run: July, `equipment` under `calibration_reversal`, `year` under `graded_descent`, a white-box attack by 70%, the learner alone, and six hours of any task in `scenarios/wrong_simulator`.
Model predictive control does not depend on the learner, and its 2.14 is the earlier measurement.

## Speed

Each comparison alternated two commits three times on an otherwise idle 32-core machine. Every comparison had another such machine, and those differ by up to 25%.

| 0.7.0, then 0.8.0 | Before the [last speed work](steady-rate.md) | After it | Again, after the changes to polling |
|---|---|---|---|
| `round` with 250, p99 in ms | 107, 109, 109; **145, 133, 145** | 105, 113, 105; 110, 106, 85 | 115, 152, 113; 104, 111, 107 |
| `round` with 3,000 | 357, 294, 253; 341, 286, 327 | 303, 309, 291; 251, 269, 244 | 319, 445, 239; 273, 268, 315 |
| `ingest`, a second | 11,595, 11,931, 11,536; 11,268, 11,697, 12,355 | 11,660, 11,820, 11,840; 12,240, 12,090, 12,690 | |
| Its gateways' CPU seconds | 111; 114 | 109; 80 | |
| `simulate`, times real time | 77; 67 | 75; 72 | |
| `gateway`, requests per CPU second | None; 33,100 | None; 32,500, and later 39,200, in single runs | |

The host delayed 0.7.0's run with 152 and 445 ms. In the last column, the median round with 3,000 rows takes 201 ms against 0.7.0's 194, so only its tail is shorter.
The smaller `gateway --requests 40000 --online 10000` served 22,300, beside the 32,500.

- **Wrong guess:** that `ingest` used 30% to 40% more CPU under load. Its timed part used less. The reported CPU time included the generator's queries after the load.
- `aggregate` seemed a third slower beside a gateway benchmark, which 0.7.0 lacks. Alone it is not slower. The table of operator commands and reports had that uneven neighbour too, and precedes the last speed work.
  There, Polars alone was about a fifth slower in 0.8.0's runs, so the report's 11% to 27% may be that neighbour's.
- Still slower than 0.7.0: `cluster up` by 3 s, and `simulate` by 3% to 14%. `small.toml` took 48 s against 43 s on two cores.
- `bench agent` failed at its default of 64 episodes, because the return check reserves some for the fallback. Its test's 18 episodes ended before the first pair. Fixed, it has 78 MB and 35 ms for a gradient, like 0.7.0.

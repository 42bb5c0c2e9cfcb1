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

# Model predictive control is a baseline of `policy evaluate`, behind a flag

A device already fits a model, so it could plan on it without any fleet. The earlier experiment only cooled, and ignored the peak charge and the discomfort limit, so it could not run `year.toml`.

The baseline now shares the bound's linear program, which starts at any hour. It is not tuned. These are gains over the thermostat on 2,000 held-out episodes of `year.toml`:

| Tuned schedule | Shared policy, from the published runs of 0.6.0 | Predictive, on a fit of 28 days | Perfect foresight |
|---|---|---|---|
| 1.398 | 1.96 to 2.01 | 2.138 | 2.814 |

On the first 1,000 episodes it gains 2.207, as its prototype did (2.21). A test shows that neither later weather nor an unannounced event changes an action.

The run took 357 CPU seconds, where the bound needs about 10. So it runs only with `--predictive`, and has no fleet peak, which would need further days.
Homes are refused: a linear program cannot express a second stage that starts at a droop.

## Measurements for 0.8.0

`fleetgrad policy evaluate --predictive` adds a baseline that needs no fleet. Each building fits its model to the 28 days before the evaluated one. Every hour, it solves a linear program until midnight,
from the forecast and the announced events, and applies the first hour. That takes 0.18 s per episode on one Xeon core. Homes are not supported.

On the 2,000 held-out episodes of `year.toml`, it gains **2.14** over the thermostat, against 1.40 for the tuned schedule and 2.81 with perfect foresight. Results has the shared policy on the same episodes.
These buildings have exactly the model's structure, which favours this baseline.

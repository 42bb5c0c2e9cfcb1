# The building task

**Problem.** Every learning figure is a gain over a thermostat on this task. It has to be cheap, leave room above a
competent schedule, punish a bad policy, and give the learner a simulator that is useful and wrong.

**Method.** Returns are means over evaluation members 0 to 1,999. "Central" is a throwaway trainer: a 27-64-64-1
network, REINFORCE with Adam, 1,200 steps of 96 days × 8 episodes, the mean over the same day as baseline, one
seed. It shows what the task allows, not what the product reaches.

## Room above a schedule

| Version | Thermostat | Pre-cooling | Central | Bound | Central on the simulator only |
|---|---|---|---|---|---|
| 1. Mostly masonry, one tariff shape, 9-parameter schedule | -2.74 | -1.71 | | | |
| 2. The same task, 11-parameter schedule | -2.74 | -1.63 | -1.53 | -1.43 | -1.83 |
| 3. Lighter and sunnier buildings, varied tariffs and comfort priorities, 12 parameters (kept) | -4.30 | -2.91 | -2.74 | -2.50 | -3.16 |

- **The first schedule was a weak baseline.** One action served both the night and the evening, and coordinate
  ascent switched event pre-cooling off (0 hours). Separate rules and a better starting point gained 0.09, which was
  half of the lead that a learned policy would have appeared to have.
- **Wrong guess: heterogeneity would open a wide gap.** Version 3 changed three things at once, and they were not
  measured separately. The schedule's share of the bound's gain fell only from 85% to 77%. The central policy beats
  it by 6% of the return in both versions, and no policy can beat it by more than 14%. When version 3 added
  discounted hours, the schedule got a rule for them; leaving it out would have widened the gap for free.
- So a policy that keeps 0.89 of the central policy's gain only equals the schedule. Read retained gains with that in mind.
- Constant actions: -1 gives -36.4, 0 gives -5.71, +1 gives -15.2.

The gain over the thermostat is over 30% of the return, which called for an audit. Most of it is the event charge: the
schedule saves 18% of the tariff cost and uses 14% more energy. The thermostat's offset is tuned and relative to each
building's own preference; a test compares it with a grid of 201 constant actions.

## The simulator's error

Training on the simulator alone keeps 0.73 of the central gain at `mismatch = 1`, below the schedule, and 0.92 at
0.5 (-2.88). The biases are in hidden dynamics and the nameplate observations are unbiased, so the simulator still covers
what the fleet observes. Shifting its comfort band would have made it look worse, but an operator knows its own reward.

## Choices without a measured alternative

- **One step per hour.** The thermostat picks the constant power that reaches the setpoint at the end of the hour. The
  update is exact, and the dynamics stay linear in cooling, so the bound is a linear program. A whole day costs 1 to 3 ms
  for 8 rows and 25 to 31 ms for 3,000 (one core of a shared AMD EPYC), far below a 200,000-parameter network's passes, so there
  is no native code.
- **Squared discomfort.** A linear penalty puts the optimum on a kink, where exploration noise biases the mean action.
  The bound replaces the square by 16 tangents, which keeps it valid.
- **Stored heat is priced at the day's cheapest rate.** At any higher rate, overcooling would be profitable.

## Found later

- **Discounting is a large bias here.** Pre-cooling pays 4 to 10 hours later. The central trainer with a discount of
  0.9 reaches -3.09, against -2.74 undiscounted.
- **Metered energy misled.** The schedule appeared to use 35% more than the thermostat (17.0 against 12.6 kWh), because the
  thermostat ends the day with a warmer envelope. With stored heat it is 18.9 against 16.6, and reports now include it.
- **The initial envelope is too cool** for a building held at the top of the band: the thermostat defers 4 of its 16.6
  kWh to the terminal charge, at the cheapest rate. That favours the thermostat. It was left, because other measurements
  already used the task; the continuous run in OCHRE has no such boundary.

## Transfer to OCHRE

Two policies from `scenarios/murrow.toml`, seed 0, were each run once on OCHRE's three houses. `docs/buildings.md` has
the final learner's tables. The first policy came from an earlier learner (commit 5f3166d):

| Task | Return − thermostat | Cost | kWh | Event kW | Discomfort, K·h |
|---|---|---|---|---|---|
| This task (return -2.82, 95th percentile of discomfort 7.71) | +1.48 | 2.45 | 18.39 | 0.02 | 2.60 |
| `bldg0112631-up00` | +0.07 ± 0.06 | 0.97 | 6.31 | 0.04 | 4.04 |
| `bldg0112631-up11` | +0.12 ± 0.06 | 0.69 | 4.77 | 0.01 | 2.56 |
| `BEopt_example` | -0.21 ± 0.05 | 0.11 | 0.89 | 0.00 | 3.50 |

The fixed schedule beat it in all three houses. The final learner gains 0.02 more on this task and 0.01 to 0.09 more in
OCHRE, and passes the schedule only in the house where both lose to the thermostat. For both policies the loss is
discomfort: the cost saving is as large as here. Nothing was tuned on these houses.

Possible causes, none isolated: Denver is cooler than the synthetic days and has events on 16% of days against
39%; the script gives the policy typical values for heat loss and capacitance, not the house's; and OCHRE's comfort is
sampled every 10 minutes, not hourly. An untrained network, run first to check the script, lost 0.5 to 1.0 per day.

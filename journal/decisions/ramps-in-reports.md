# A ramp is one command in a report

**Problem.** The report saw each of a ramp's up to 200 steps as a command. That reversed verdicts, prevented reports, and multiplied their cost (user-1, -2, -7 and -8 of 0.8.0).

**Decision.** A device has one change for each command, at the command's time, with the arm and share that the ramp has reached. It also has the ramp's steps, which devices share, and the time of the step that switched it, found by bisection.
The rules for stages and departures then apply unchanged, and the time outside a group uses the true switch. A ramp that starts a stage starts another when it ends.

For a period within a ramp:

| Option | Result |
|---|---|
| Assign by the ramp's target | Three days into a ramp from 0.2 to 0.5, over half of the acting group has not acted, so every result is `unreliable` |
| Refuse | No report for up to 30 days |
| **Omit the devices that switch in the period** | Chosen. Their random thresholds select them, so that causes no bias. The others act with probability low / (low + 1 - high) |

A ramp from 0 or to 1 leaves one group empty, unless the readings begin after its start or end before its end.

**Wrong guess.** The last step so far first counted as a running ramp's end, which dropped the report's last day.

**Regressions.** A model tester then found report-1 to report-4 (0.8.0), all wrong verdicts of this first version. The pilots below had missed them.

**Coverage of the first version.** Of 600 random pilots with ramps, labels, opt-outs, revocations, promotions, a stop of the fleet and gaps (`python -m tests.reports.test_ramped_pilots 1000 600`), 501 were reliable, and 492 of those covered the planted effect (98%).
81 were `unreliable`, and 18 were refused. The effect was equal for all devices.

After those fixes, and with a region whose use rises once the pilot has begun, seeds 1000 to 1299 gave 247 covered, 7 missed, 27 `unreliable` and 19 refused.

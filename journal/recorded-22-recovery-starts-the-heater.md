# recorded-22: The recovery limit does not always keep the resistance heater off (open)

Found by the project's earlier work, as two simulator homes that the recovery test left out. The average winter day's peak also rises in the independent plants.

**Cause.** The limit is 0.6 of the nameplate's droop, but the heater starts at the real droop less the thermostat's offset. The learner's simulator draws both
widely. Without the test's filter on them, 23 of its 61 homes start the heater, and not two.

**Failed attempt.** Tighter constants, in the same 61 homes and hour:

| Share of the droop | Minimum rise, K per hour | Homes that start the heater |
|---|---|---|
| 0.6 | 0.3 | 23 |
| 0.4 | 0.3 | 10 |
| 0.2 | 0.3 | 6 |
| 0.2 | 0.1 | 6 |
| 0 | 0 | 0 |

Only the last row stops all of them, and it never recovers.

**Left to try.** The controller could limit by its fitted droop and offset, once it has a log. `peak_charge = 3.6` [lowers the season's peak](winter.md#held-out-days).
Either needs new runs of the independent plants, and the second also of the attacks.

**Test.** `test_limited_recovery_starts_no_resistance_heater_whatever_the_real_droop` in tests/known_issues/test_controller.py is expected to fail. No test shows the peaks.

# An override of unknown mode holds its temperature, and only a named zone shifts a plan

Closes followup-2, fork-1, override-1, thermostat-1 and firmware-3. Narrows controller-3 and actor-1.

## Overrides

Release 0.6.0 logs two setpoints, but not which one the occupant set. Four fixes added 64 lines of inference, and each left histories with equal logs and opposite modes:
in thermostat-1's 3,000 histories, the last rule still reversed 3 overrides, and a reversed override leaves a home without heat.

Now the first override after the loss of `control-state` has no mode. Its setpoints are 1 K on each side, without the interlock, until it changes or ends.
The flag is in the position of 0.7.0's `is_inferred`, beside the weather's mode, so a downgraded device takes that mode.

| Option | Result |
|---|---|
| Use the current mode if the last logged hour has no override | Not tried: 0.6.0 logs nothing while the clock is invalid, so this is inference again |
| Keep the two setpoints within the comfort limits | Not tried: it does not hold a requested 16 °C in summer |
| **Hold the temperature** | A setback of 12 °C in `"auto"` cools a warmer home to 13 °C until the occupant changes it |

## Clocks

A plain date was matched against every zone, and then against the night's calls. That is deleted, with the log's `call_counts`.
Firmware that passes a plain date and 23 or 25 values now runs its thermostat on two days a year, and reports `INVALID_PLAN`.

## Outdated control state

**controller-3.** After a January day, a July call without a plan or an outdoor reading made an override of 28 °C a heating setpoint.
Our first fix gave a new override no mode if such a call followed a restart. `test_restarts_change_no_setpoint_and_every_rule_holds` refuted it in 2 of 6 seeds:
in one, lowering a heating override from 27 to 12 °C gave a cooling setpoint of 13 °C.
The state now saves the system clock, which dates it if neither a date nor a reading can. A run of the other mode's equipment also discards the stored weather.
If the system clock stopped too and no equipment ran, the input equals that of the next hour, and the old mode lasts for up to 24 hours.

**actor-1.** After a firmware rollback that logged a call, the override's mode is now unknown. A rollback that logged nothing looks like missed hours,
and the old heating setpoint then disabled the recovery limit. After a missed hour, the recovery now starts from the room's temperature, which is safe in both histories.
An override that was ended and set to the same temperature during such a gap keeps its mode, as it does while the device is off.

**One mode in July** (leads.md). Absent cooling acted as the switch position `"heat"`, so the home held 24 °C all year, where other homes heat to 22 °C on a cooling day.
Only the panel's own switch now selects the mode of the own setpoints. An override still sets the equipment that exists.

## Replaced tests

| Old | New |
|---|---|
| 10 tests of inferred modes in test_controller_state.py, the upgrade cases of `test_override_and_interlock_outlast_a_restart`, and 4 expected failures | test_controller_upgrade.py: `test_setpoints_bracket_the_override_for_any_log_of_an_earlier_release`, `test_mode_is_unknown_until_the_occupant_changes_the_override`, `test_interlock_outlasts_an_upgrade` |
| The two tests of a second upgrade | The same names there. They expect the held temperature |
| Three tests of real clock changes with a plain date | The same, with each date's zone |
| `test_ambiguous_plan_needs_a_call_in_the_repeated_hour`, and firmware-3's expected failure | Cases of `test_plan_of_the_wrong_length_is_reported`, and `test_only_the_zone_of_the_date_makes_23_or_25_values_valid` |

# controller-5: a missed hour or an invalid clock lifted the recovery limit

**Found by** the model tester of the bug list's area `controller`.

**How it showed.** After a missed call, or with `plan=None`, the heating setpoint rose enough to start the resistance heater.

**Cause.** The limit read the previous setpoint from the log's previous hour, guessed one if that was absent, and was skipped without a
date.

**Fix.** It applies whenever the device may act, from the last returned setpoint in `ControlState`, or else from the indoor temperature. See
[controller-1](controller-1-restart-starts-opposite-equipment.md).

**Test.** `test_recovery_limit_holds_after_a_missed_hour_and_without_a_date` in `tests/agent/test_controller_state.py`, which fails on
0.6.0, and the seeded test of restarts.

**Cost.** A cold home's very first call now also recovers at the limited rate.

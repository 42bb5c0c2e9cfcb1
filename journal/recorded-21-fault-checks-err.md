# recorded-21: The fault checks err both ways (open)

Found by the project's earlier work. Three hard Chicago houses had false faults on 12 of 84 days. A sensor offset of 1 K is never found, and `Actor` misses
gradual harm and an actuator that is stuck at the band's edge. It also forgets its check at a restart.

**Cause.** The thresholds must tolerate the errors of a healthy building's model. A home's fit takes a constant offset as the thermostat's own. `ReturnCheck`
compares with a moving mean, which follows a slow decline.

**What changed.** Three causes of false faults are fixed: [controller-7](controller-7-stuck-actuator-never-clears.md),
[controller-8](controller-8-implausible-day-stays-in-fit.md) and [controller-10](controller-10-separate-heating-causes-fault.md). The Chicago houses were not run again.

**Failed attempt.** One guess was that an undersized heat pump, which runs all day, is reported as stuck. A two-node house with 3 or 4 kW and a nameplate
of 8 kW had no fault in 32 cold days, so nothing was changed for it. No fix of the missed faults was tried. Finding gradual harm needs regular trials of the
fallback, which every healthy device would pay for.

**Tests.** `test_sensor_offset_of_one_kelvin_is_reported` and `test_gradual_harm_starts_a_trial` in tests/known_issues/test_controller.py are expected to fail.

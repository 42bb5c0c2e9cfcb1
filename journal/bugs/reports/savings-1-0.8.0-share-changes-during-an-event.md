# savings-1 (0.8.0): `event_kw` was a reliable 0 if the called devices' share changed during the event

A model tester set one feeder, with 9% of the homes, to 1 for seven hours around its only event. The policy shed 1 kW, and the report gave -0.005 (-0.039 to +0.029), with `is_reliable`.

**Cause.** The time outside a group was a share of the whole period and of all meters, for every metric: 2% here, where the metric's own share was 100%.

**Fix.** Each metric weights that time by its own intervals, and averages it over its own meters. That also covers a price spike and the peak interval. No share falls below that of the period, because heat that was stored earlier still matters.

**Cost.** Attrition that reaches 5% only towards the end makes a late peak or event `unreliable`.

**Tests.** `test_called_devices_that_leave_their_arm_in_the_event_make_it_unreliable` and `test_departures_in_the_peak_interval_make_the_peak_unreliable` in tests/reports/test_event_targets.py. The tester's script now gives `unreliable` for both shares, and -1.01 for its control.

# savings-3 (0.8.0): Departed devices without readings invented a shed in a regional event

A model tester revoked the 19 acting homes with the highest event load, of a feeder's 180 in 2,000, and omitted their meters. For a policy without an effect, `event_kw` was -0.37 (-0.56 to -0.15) and reliable.

**Cause.** As in savings-1, both guards counted over the whole fleet. The uncalled devices hid the imbalance, and the interval allowed for 2% of departures instead of 20%.

**Fix.** The calls are also found for the devices without a meter, and both guards of `event_kw` count only called devices.

**Cost.** The calls take 5 bytes for each assigned device and event interval, also for a device without a meter.

**Test.** `test_called_devices_that_left_without_readings_invent_no_shed` in tests/reports/test_event_targets.py.

# report-1 (0.8.0): A ramped stop of one region invents a saving

A model tester of the fix of user-1 found it. A policy without effect got -2.00 kWh (-2.39 to -1.62) as a reliable `lower`.

**Cause.** `omit_switching_devices` deletes the region's acting devices, and its control devices are then taken for attrition.

**Fix.** Devices are omitted only from a ramp that leaves both arms, of at least 20 devices that were not relabelled. Any other ramp counts as its result, like a command without one.
The first fix caused this bug. Its random pilots missed it because no label's use changed over time; now one does.

**Test.** `test_stop_of_a_region_invents_no_effect` in tests/reports/test_ramped_pilots.py.

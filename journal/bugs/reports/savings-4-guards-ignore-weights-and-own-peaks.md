# savings-4: The guards of savings-1 ignored the meters' weights, and each group's own peak

A model tester of that fix found both. Release 0.8.0 has neither guard.

| Case | Got | True |
|---|---|---|
| A region with the share 0.05 is stopped in an event, beside one with 0.5 | `event_kw` -0.75 (-0.81 to -0.69), reliable | -1 |
| A feeder is stopped on the second of two hot afternoons | `fleet_peak_kw` -0.91 (-0.95 to -0.87), reliable | -1 |

**Cause.** The estimates weight a meter by its inverse probability, and take each group's maximum. The guards counted meters, at the peak of both groups together.

**Fix.** Every share of departed, stopped or unmetered devices has the estimate's weights. The peak's guard covers both groups' peaks and the common one.
My first version took a group's peak from its raw means, and a second tester showed that the estimate, which uses the baseline, can choose another. The estimate now names its interval.

**Tests.** `test_stopped_devices_count_with_their_weight_in_the_estimate` and `test_stop_in_the_peak_of_only_the_acting_group_makes_the_peak_unreliable` in tests/reports/test_event_targets.py.

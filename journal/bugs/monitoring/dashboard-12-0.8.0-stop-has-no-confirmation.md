# dashboard-12 (0.8.0): a complete stop had no confirmation

A model tester saw the card disappear while its last text listed a device that might still act.

**Cause.** The card was shown only while a device was pending. It also disappeared while the counts were unavailable, and the header then said "Training".

**Fix.** The card confirms a stop once no device is pending and no ramp runs. It says "All devices have stopped" only if no device of the fleet may act, because devices continue after a rollback or a partial stop. Missing counts raise "Devices unknown".

**Cost.** The card stays until the leases of that stop have expired, or a later command undoes it.

**Test.** tests/server/dashboard/test_dashboard_stops.py::test_stop_is_confirmed_only_with_its_offline_device_and_until_a_later_share, the property test test_page_never_looks_safer_than_the_devices_are, and test_dashboard_faults.py::test_missing_counts_are_not_shown_as_a_healthy_fleet

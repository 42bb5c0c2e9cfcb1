# dashboard-10 (0.8.0): the stop's bar was full when no device had stopped

A model tester saw a full green bar above "0 of 0 online devices have stopped" after a restore, while 1,500 offline devices could act.

**Cause.** The bar counted only online devices, and showed 0 of 0 as 1.

**Fix.** The bar counts every device of the stop, so it is full only when none may act. The same page said "Acting devices 0", and now gives a range while leases are only presumed.

**Cost.** The bar of a fleet with offline devices stays below the share in the sentence under it.

**Test.** tests/server/dashboard/test_dashboard_stops.py::test_bar_is_empty_after_a_restore_without_an_online_device

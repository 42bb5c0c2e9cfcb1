# dashboard-5 (0.8.0): the page showed neither the devices nor the gain of the promoted version

A model tester saw four controllers on promoted weights with a gain of +1.36 under "Latest version", and only the +1.55 of the newest version.

**Cause.** The counts did not separate them ([the table's part](../stop-counts/dashboard-5-0.8.0-stable-counts-as-latest.md)), and the evaluator sampled versions by their position in the log.

**Fix.** The table has a column for the stable policy. The evaluator always samples the promoted version, the gain figure is that of this version, and "Below thermostat" covers both.

A run with four Python controllers and a C client showed two more disagreements between the table and the sentence above it. Devices that had yet to download the stable policy were in its column, and the C client was "Starting" on its fallback, because no stop had ended its earlier lease. The first now stay under their last report, and the second is "Off" once it says so.

**Cost.** One evaluation for each promotion.

**Test.** tests/server/dashboard/test_dashboard_stops.py::test_stable_policy_has_its_own_column_until_its_devices_have_stopped, test_dashboard_faults.py::test_gain_is_that_of_the_promoted_version, and tests/server/test_admin_logic.py::test_return_samples_hold_the_promoted_version

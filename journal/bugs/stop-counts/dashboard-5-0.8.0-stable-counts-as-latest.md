# dashboard-5 (0.8.0): the counts did not separate the promoted version from the newest

A model tester saw four controllers on the promoted weights under "Latest version".

**Cause.** A device reports `latest_version` for the newest version that it may use.

**Fix.** Each set of counts has `stable_count`, the part of `latest_version` that holds a promoted version. Counting those as `older_version` would have raised the alert about refused policies.

**Cost.** One field.

**Test.** tests/server/devices/test_stop_progress.py::test_devices_on_the_promoted_version_are_separate_from_those_on_the_newest

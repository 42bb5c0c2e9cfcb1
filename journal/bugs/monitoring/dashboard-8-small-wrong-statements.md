# dashboard-8: Small wrong statements of the page

Found by the model tester of the `dashboard` area. (a) An empty list of suspects read as the end of an attack. (b) Frozen replicas were
blamed on `fleetgrad dashboard`. (c) A quarantine lowered a version's Filtered count. (d) An overridden controller became a suspect, and one
suspect alarms a fleet of under 50.

**Cause.** (a) The text omitted the list's limits. (b) A timeout had the text of a refused connection. (c) The table left out what the chart
moves to `quarantined`.

**Fix.** (a) The text says that an attack is not ruled out. (b) A timeout names both possible causes. (c) The table counts as `versions
list` does. (d) Not reproduced: eight days under an override of 16 to 35 °C gave no fault. The scores are [stricter
now](dashboard-1-victims-are-suspects.md). The alarm at 2% is the documented behaviour, and stays.

**Test.** tests/server/test_dashboard.py, for b and c

**Cost.** None.

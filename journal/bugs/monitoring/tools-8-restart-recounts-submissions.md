# tools-8: A restart counted the last 120 rounds again

Found by the model tester of the `tools` area. After a restart, `fleetgrad_submissions_total` went from 8 to 6, which `rate()` reads as six new submissions.

**Cause.** A new process added the rounds that it read for the dashboard to its counters.

**Fix.** The counters start at the round that is open when the process starts.

**Test.** tests/server/test_monitoring_counts.py

**Cost.** A replica's counters lack the rounds between its last scrape and its stop.

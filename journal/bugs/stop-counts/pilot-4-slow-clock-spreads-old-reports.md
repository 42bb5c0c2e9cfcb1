# pilot-4: A replica with a slow clock replaced its peers' newer device reports

Found by a model tester, as a regression of admin-5. A replica restarted with a clock that was 47 s slow. The other two then gave an
`unstopped_count` of 0 instead of 10.

**Cause.** A replica sent the ages of its saved reports by its own clock, and a peer keeps the report with the lowest age.

**Fix.** The request has the requester's time, and ages are by the later of the two clocks. Exchanging the saved times instead would let a fast
clock make reports newer.

**Test.** tests/server/test_device_reports.py::test_peer_whose_clock_was_set_back_replaces_no_newer_report. The script now gives 10.

**Cost.** A report that comes only from a peer with a slow clock appears older by that clock's error.

**Limits, by reading.** The replica whose clock went back can itself prefer an old report. A report that was saved while a clock was fast, and is
first sent after its correction, appears newer by the former error.

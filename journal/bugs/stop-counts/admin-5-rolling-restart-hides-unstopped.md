# admin-5: After a rolling restart, `unstopped_count` was 0 for 10 permitted devices

Found by a model tester. The devices fetched from one replica while another was down, and the first then restarted.

**Cause.** A replica collected reports only from the gateways' memory, and first 30 s after its start.

**Fix.** It collects at its start, and also from its peers' admin processes, which save the reports. That covers a replaced disk too.
A peer's report is aged by the request's duration, so that it cannot become newer by passing between replicas.

**Test.** `test_reports_of_a_restarted_worker_come_from_a_peer_and_become_no_newer` in `tests/server/test_device_reports.py`.

**Cost.** One more request to each peer per collection. Earlier releases do not answer it.

**Limit.** Reports that no replica had collected were still lost: see [repeat-6](repeat-6-full-restart-loses-reports.md).

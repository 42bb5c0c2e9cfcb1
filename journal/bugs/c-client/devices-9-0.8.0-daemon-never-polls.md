# devices-9 (0.8.0): a restarted daemon with `--fetch-interval-seconds 0` never polls

- **Found by** a model tester.
- **Symptom:** no request in the 240 s after a stop, and `state/permission` stayed.
- **Cause:** the state machine polls only after its first request, but the firmware held an earlier daemon's lease.
- **Fix:** such a service polls at its start, and after a new server key, which restarts the state machine.
- **Cost:** one poll per start.
- **Test:** `test_service_without_automatic_fetches_polls_for_an_earlier_lease` in `tests/c_client/test_daemon.py`.

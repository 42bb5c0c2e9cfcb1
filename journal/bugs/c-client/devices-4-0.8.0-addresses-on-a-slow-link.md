# devices-4 (0.8.0): `fetch` on a slow link never learns new addresses

- **Found by** a model tester, with a one-way delay of 12 s.
- **Symptom:** the device never saved the list, and missed a stop once its provisioned replicas were removed.
- **Cause:** the list takes a further round trip, and the on-demand daemon exited after 20 s.
- **Fix:** it waits four measured round trips longer, which covers one lost request.
- **Cost:** after a change of the membership, the daemon outlives its command by a round trip.
- **Test:** `test_daemon_waits_for_the_address_list_on_a_slow_link` in `tests/c_client/test_addresses.py`.

# devices-6 (0.8.0): devices never reach a cluster that is restored at retired addresses

- **Found by** a model tester.
- **Symptom:** neither client got a reply, although its provisioning file named the restored replicas. Both kept their lease.
- **Cause:** an address list retired a provisioned address for good.
- **Fix:** while no replica answers, the Python agent also polls each retired provisioned address once per interval, and an authentic reply reinstates them.
  The C program adds them to its failover after as many unanswered requests as it has replicas, until the cluster confirms or replaces its list.
  Dropping the whole list at such a reply was rejected: a replica that is leaving still answers, and the list may have the only addresses that remain.
- **Cost:** during an outage, a device with retired addresses sends up to one further poll for each per interval.
- **Test:** `tests/agent/test_addresses.py` and `tests/c_client/test_addresses.py`, with and without a list from the restored cluster.

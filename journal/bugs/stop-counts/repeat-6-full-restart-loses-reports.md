# repeat-6: A restart of all replicas lost up to 30 s of device reports

Found by a model tester. Four devices got their first permission, and `rollout set 0` gave an `unstopped_count` of 4. After a graceful restart of all replicas, it was 0.

**Cause.** A missing report counted as evidence that the device had no permission. Reports went missing at a shutdown or a crash,
while a replica was unreachable, and when a new key ended a session.

**Fix.**

- A worker saves its reports at shutdown, and its successor serves them. The admin process also saves at shutdown. A replaced session's report is kept.
- A worker's response lists the runs whose reports it has. If the run that a collector last heard from is absent, or the worker does not answer,
  the collector has a gap: a range of log indexes.
- `lease_bounds` replays rollouts, labels and revocations. A device that was permitted within a gap counts until a later report or the end of that lease.

A last collection before the workers stop would not cover a crash. Writing each report before its reply would not cover a replica that stays down.
Counting every silent device that was ever in the rollout would include uninstalled ones without any fault.

**Test.** tests/cluster/test_restarted_counts.py and tests/server/test_missing_reports.py

**Cost.** During a replica's outage, and for 96 hours after a crash, a replaced disk or the upgrade from 0.6.0, the counts can include devices that were in the rollout but
never fetched. Replicas can have different upper bounds. The replay runs when a gap appears, and after each change of devices or shares while a worker is silent.
With 20,000 devices it took 0.1 s on a shared core, and 0.3 s for a gap with 100 exclusions (one run each).

**Limit.** Firmware without a lease whose only evidence was in a gap is counted for 96 hours at most, and 0.4.0 only if it was in the rollout. See admin-11.

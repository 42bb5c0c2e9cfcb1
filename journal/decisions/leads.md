# Testers' leads

A lead is a suspicion that no script has shown. The source is the area of the model tester who raised it, or the ID of a recorded bug.

| Source | Lead | Result |
|---|---|---|
| `operator` | A restore draws a new rollout key | Fixed for new receipts. Those of 0.6.0 are [admin-9](../bugs/restores/admin-9-old-receipt-redraws-groups.md) |
| `operator` | Times are out of order after a restore | Not reproduced in the audits of 2 restored clusters |
| `operator` | A large rollback | Not run. It is scale-2 |
| `operator` | Queued submissions | Not run. It is record-4 |
| `operator` | Outdated settings are named `inactive_block` | Confirmed: [admin-4](../bugs/monitoring/admin-4-outdated-settings-named-inactive-block.md) |
| `reports` | `area_unit`, `--label`, accents, an unnamed column, a recount after a restart, and the ageing of faults | Fixed, by one live run each |
| `reports` | A spreadsheet rounds device names | Confirmed: [admin-6](../bugs/files/admin-6-misread-names-and-labels.md) |
| `reports` | The alert rule omits `dropped_first_contact` | The rule has it. Read, not run |
| recorded-23 | The code check misses changes | Worse than was known: [admin-2](../bugs/jobs/admin-2-penalty-hides-changed-reward.md). Its two small changes were not rerun |
| recorded-32 | The fleet of 0.4.0 crashes in an upgrade | Not reproduced in 2 further upgrades |
| `admin` | A restored cluster reports `unstopped_count` 0 | Confirmed: [admin-10](../bugs/stop-counts/admin-10-restore-hides-unstopped.md) |
| `admin` | The gateway records a fetch that it then refuses as `ADDRESS_UNVALIDATED` or `CATCHING_UP`, so a device can count as having a rollback that it was never sent | Confirmed: [admin-12](../bugs/stop-counts/admin-12-refused-fetch-is-recorded.md) |
| `admin` | An honest fleet of 60 had a separability of 0.70 to 0.80 after a rollback, and the alert's limit is 0.72 | Open. Neither the alert's whole period nor a full-size fleet was run |
| `admin` | One `cartpole` run stopped training after a rollback, while every replica and the fleet ran 0.4.0 | Open. Not pursued |
| `admin` | An automatic rollback with a restore, `cluster move`, and five replicas | Not tried |
| `pilot` | A positive copy of a share may hide an unseen exclusion with equal labels from a later restore | Confirmed: manual-6 |
| `scale`, `storage` | A single voter, and a peer's cloned disk | Not reproduced with file copies and overlapping rejoins of five replicas |
| `scale` | Faster writers starve a round | Confirmed: load-6 |
| `scale` | The verifier's listing exceeds its timeout of 2 s | Not reproduced: 0.83 s for 300,000 entries on a standalone etcd |
| `scale` | The first backup has a limit of 600 s | Unchanged, and ends in an explicit error. Read, not run |
| `storage` | A hung archiver at etcd's quota | Not run. It is scale-1 |
| recorded-17 | Unusual writes | Not reproduced: 533 writes gave no server error |
| `load` | Skewed clocks, slow `fsync` on etcd's leader, large archives over slow links, storage-only replicas, and exchanged addresses | Confirmed: cluster-2, cluster-1 and quorum-6. Storage-only replicas gave no find, and exchanged addresses were not tried |
| `load` | The admin process logs uvloop's "Fatal error on SSL protocol" under faults | Open. No effect was seen |
| `client` | An overflow on 32-bit Python | Confirmed: client-2 |
| `client` | A revocation on a full disk, then a restore that lost it | The revocation holds. On a read-only disk, both clients act again after a restart (firmware-4's limit) |
| `client` | C `fetch` on read-only state hides a stop | Fixed |
| `client` | `best-policy` is not bound to the key, and Python opens C's state | Fixed. Read, not run |
| recorded-37 | A late reply, or one read after a suspension, causes more requests | Reproduced: 10 to 34 requests in 30 s, against 6 to 9. The stop was not delayed |
| `client` | The byte budget under clock changes | Confirmed later: lease-2 |
| `client` | Without a policy, a home that only heats keeps its heating setpoint in July | Open. Read, not run |
| `client` | An unwritable disk, a small budget and short sessions may repeat one replayed counter | Confirmed: field-14 |
| `client` | recorded-37's other paths, and vectorized `Task` and attack plug-ins | Not tried |
| `quorum` | 3 of 228 new agents needed 63 to 186 s for a policy under faults | Open. Probably load-4's backoff |
| `quorum` | A rejoin over etcd's quota, etcd 3.4, five mixed replicas, a leader with little bandwidth, and floods of unknown IDs | Floods: cluster-3. Five mixed replicas and a throttled leader gave no find. The first two were not tried |
| `lease` | Overrunning rounds confirm no downtime, so short sessions with a full meter may never train | Open. Recorded as a cost of client-1 |
| `lease` | Two setpoints differ from the plan at Nuuk's clock change | Open. Probably the tester's plan |
| `lease` | client-2, client-1's script, firmware-11's two rotations, variant-1 without fallback returns, the C return check, and change times on FAT or after a power cut | Not retested |
| `pilot` | admin-4, and reading-7's metric and alert | Read, not run |
| `pilot` | recheck-3's crossover within a period, `simulate` under a memory limit, and large rollbacks that are automatic or meet a device with a policy | Not tried |
| `repeat` | Two scrapes immediately after SIGSTOP of a storage-only replica showed `storage_ready` 1 | Open. Not checked for a cache or a child process |
| `repeat` | The double block rotation of firmware-11, the C return check, and a live Prometheus | A gradient was applied across two rotations, and C matched Python on 1,200 series. Prometheus was not tried |
| `window` | bound-4's `_exclude_filtered_rows` may lower the bound below `random_slot_bound` in a surge | By reading; not reproduced |
| `window` | Wrong keys share the queue of 256 with unknown IDs, and may displace new enrolments | Confirmed: cluster-3 |
| `bound` | In the tests' harness, a 70% takeover got no rollback on four of six new seeds | The same on 9e9070a. Not tried on a cluster |
| Tests | `test_filter_takes_the_gradients_among_those_of_python_agents_and_refuses_a_large_scale` once got `SUPERSEDED` | Repeated in 9 of 9 runs with four clusters on two cores. Its rounds of 1 s then lack their four rows, and pause as they should |
| `chain` | A trial's own backup restores without `--allow-running-original` while the real cluster runs | Reproduced twice. No harm was shown |
| `chain` | `cluster move`, or a certificate rotation, before a restore | Not tried |
| `outlier` | 10 of 108 simulated restart patterns exceed the byte budget, such as 10,000 bytes with a restart every 10 minutes | Open, as recorded-18 |
| `sync` | Slow syncs of 2 to 9 s on the leader: no replica served in about a fifth of the polls, with or without cluster-1's fix | Open. One trial each |
| `sync` | A snapshot over a narrow link, long CPU starvation, and a flood over HTTP | Not tried |
| `rotation` | A leader of 0.6.0, or an update, pause or rollback, at the moment of the automatic change | Not tried |

# The audit of release 0.9.0 on separate machines

The auditor, a model, wrote none of the product.

## Questions

1. Does the recorded audit find a violation under load with real power loss? One machine cannot drop a replica's unsynced writes.
2. Does the full size give a wrong answer or lose anything on this code? Five 8-core replicas and 3,000,000 online devices do not fit 32 cores.

The first needs three 2-core replicas and an 8-core machine for the clients. The second needs the twelve machines of [the third cluster](full-size-runs.md#the-third-cluster), because fewer generators cannot produce a storm.

Both ran at once on 6002f47e, which lacks the fixes of stop-18 and scrub-child-1. All machines were AMD EPYC (family 25, model 17), and their traffic passed through tunnels on their own cores. Each figure is one run.

## The `disks` schedule

The faults, the commands and the seed 4907 were those of [the last audit](release-audit-0.8.0.md#the-run-on-separate-machines), on a new cluster with etcd 3.5.30. Every fault began within 0.4 s of its time.
The clock of the devices' machine drifted by 10 ms, so I measured it every 3 s and corrected their times.

**The audit found no violation in 933,222 requests,** 124 versions and 43 commands. Of those, 38 exited with 0, the one during the frozen repository with 3, and the four forbidden ones with 1. The fleet saw 78% of its rounds commit.
`fleetgrad check` agreed, except for `traffic_bounded` on 38 agents, and on none without the devices with the faster clock. `versions verify` and `repository verify` passed, and no replica logged a traceback.

| Checked records | Count |
|---|---|
| `permission_committed`, `permission_leased`, `lease_duration` | 603,315; 358,201; 171,218 |
| `version_durable`, `latest_version`, `outcome_committed`, `at_most_once` | 303,841; 193,113; 155,475; 105,315 |
| `stable_policy`, `traffic_bounded`, `stop_timely` | 239,266; 1,448,070; 340,986 |
| `change_committed`, `change_confirmed`, `output_correct`, `stop_counted` | 33; 32; 27; 46 |

**The checker needed a change first.** A rehearsal on one machine reported 22 violations of `output_correct`, a check that came with the operator campaign.
The hostile clients fetch without a report, as firmware 0.4.0 does, and `acting_count` has included that firmware since 0.6.0. The checker and the manual's row omitted it.
Such a client may now count from its first fetch, and must once the log records its release. For other histories the check is as exact as before.

## The full size

The sites, the generator and its 1,500 real agents were those of the third cluster. The replicas recorded their phases, and their data was on a loop device throughout.
A Python loop took 58, 93, 59, 94 and 81 ms on them. Their hosts took 1.1, 0.1, 0.1, 0.4 and 0.4 of 8 cores on average, which is less than in the third cluster.

| Case | Requests a second | Fetch p50; p99, s | Refusals | A stop by label: commit; exit, s | The work itself |
|---|---|---|---|---|---|
| Undisturbed | 21,700 | 0.10; 0.14 | 42 `OVERLOADED` | 0.8 to 1.0; 1.9 to 2.1 | Enrolling 10,000,000 took 304 s, with the client's start |
| Revoking 1,250,000 by label | 34,600 | 0.11; 0.74 | No `CATCHING_UP` | 0.9 to 1.6; 3.7 to 5.4 | 36 s; the first after 0.9 |
| The first minute after a power loss of all five, during an enrolment of 1,000,000 and a revocation of 625,000 | 124,000, of which 87,000 answered | 0.26; **8.9** | 269,832 `CATCHING_UP`, 87,612 `NO_QUORUM` | From the quorum: 1.1 to **12.7**; 3.9 to **21** | The quorum after 11 s, counts after 20, a version after 29. Both commands exited with 0, after 114 and 66 s |
| Beside a takeover | 36,600 | 0.10; 0.17 | | 0.9 to 1.2; 1.6 to 2.5 | 79 s; the quorum 7 s after the start |
| The first minute after it | 48,700 | 0.15; 1.5 | 139,559 `NO_QUORUM` before it | 1.0 to 1.9, but 18 to 21 for another spelling; **20 to 24**, for two minutes | From the quorum: counts after 61 s, a label query after **143**. 2,441 revocations by label were committed in 26 s, and the command exited after **139** |
| A storm without the leader's site, of devices that know no round trip | 552,000 at first; at most 181,000 answered | 0.37; 1.1 | Millions dropped, hardly any refused | 0.9 to 1.3; 1.8 to 3.0 | 50% served in 69 s, **63% from 80 to 180 s, 87% in 210 to 230 s** |

**No answer was wrong, and nothing was lost,** in 106,000,000 requests.

- No version was outdated, the 62 served digests equal the log's, and only revoked devices were refused as revoked. No entry changed across the power loss or the takeover.
- All 110 stops, raises and revocations that exited with 0 are in the final log, 17 of them from during the takeover. The 3 stops after the fence exited with 1.
- Each of 75 stops of a utility covered every spelling. No request that was sent after one of those, or after a stop of the whole fleet, got a lease.
- After the power loss, all five archives had the same 11,004,600 devices, and exactly the 1,875,025 expected revocations. After the takeover, the four that I read had exactly 1,877,467. `agents list --revoked` listed exactly the 1,250,000, in 129 s.
- 7,740 counts by label were exact. Six more were one below my model's, which ignored that a later share of `region=r21` governs one device of each.
- `unstopped_count` covered the generator's acting devices in 71 readings. A 72nd is not comparable, because the share was raised before the generator's count.
- `fleetgrad check` found no violation in 33,058 requests of 1,874 agents, against the fifth archive.

**scale-3 remains, but the delay is now mostly the commands'.** Devices had a median below 0.25 s from 20 s after each quorum. After the restore, the commands by label took twice as long as in the third cluster.
Replica 0, which served the stops and had 0.6 idle cores, lacked its table for over two minutes, while another had the counts after 61 s. I infer that the commands wait for that replica instead of asking another.

**scale-4 is unchanged** in the share served. The replicas admitted 28,000 to 41,000 devices a second, and almost none from 40 to 60 s and from 80 to 180 s. The p99 of the answered fetches fell from 8.9 to 1.1 s. One round paused.
[The model](overload.md#the-devices-timeouts) had predicted 69% and 91%.

### Waiting for a stop

`rollout set 0 --wait` began 5 minutes after the first device had connected, and ran through the power loss, at 538 s. The generator's counts are from up to 10 s later. At the command, 2,940,000 of its connected devices acted.

| Success of | Seconds | Stopped; awaited | Of the awaited, offline without an acknowledgement | Generated devices that still acted; of those, connected |
|---|---|---|---|---|
| `rollout show --wait 0.93` | 384 | 2,421,491; 181,430 | 28,175 | 151,335; 40,069 |
| `rollout show --wait 0.94` | 623 | 2,443,320; 155,707 | 102,523 | 135,806; 23,506 |
| `rollout set 0 --wait` | **1,153** | 2,465,395; 129,581 | 110,604 | 112,889; 77 |

Each success was right, but the default came 19 minutes after the command, although 97% of the connected devices had stopped after 200 s. This is [wait-1](../bugs/stop-counts/wait-1-departed-devices-delay-the-default.md).

### A round

Five undisturbed rounds of about 2,900 rows, with the leader at site b. The last acknowledgement came 313 ms after the close, against [a limit](full-size-runs.md#a-round) of 112. Milliseconds in the median (and the worst) round:

| Phase | Half, 90%, last | Up to 90%: wall = CPU + run queue + blocked | Why the last was last |
|---|---|---|---|
| Rows received, from 25 workers | 19, 34, 36 (38) | 26 = 9 + 0 + 17 | Distance: site c |
| Round computed | 191 (222) | 143 = 88 + 16 + 40 | One thread |
| Entry committed | 242 (277) | 47 = 9 + 1 + 37 | A majority's round trip and disks |
| Archive written | 270, 282, 282 (318) | 4 = 2 + 0 + 2 | Distance: site c |
| Entry applied | 279, 288, 293 (324) | 2 = 2 + 0 + 0 | The same |
| Last acknowledgement sent | 295, 301, 313 (356) | 13 = 12 + 1 + 0 | Site c, or replica 0 with 1.4 cores of steal |

Of a replica's 8 cores, the gateways then took 1.8 to 2.2, etcd 0.3 to 0.5, the admin process 0.2 to 0.4 and the learner 0.15. The gateways' share includes the derivation of session keys, which was incomplete.
17 minutes after the enrolment, one table on each replica had 45% to 95% of the keys, against 31% to 63% after 13 minutes in the third cluster.

### Limits of this run

- **The takeover is not comparable with the third cluster's.** No replica served for 11 s, against about 45 s there, so fewer devices were retrying at the start. It does not show that the overload is gone.
- **Generated devices did not download after the restore,** here or in the third cluster, although its method says so: 30,011 downloads in the first minute here, and 82,697 in three minutes there. Real agents all download then, which remains unmeasured. The generator looked for the rollback only in the replies to fetches.
- Revoked generated devices repeat each refused request at the other replicas. They were up to 69% of the answers after the power loss.
- Every share was 0 during the power loss, so those stops by label were checked against the log, and not through leases.
- The generator's timers were up to 8 s late in the storm's first 10 s. The storm began three minutes after the restore, when the tables had 6% to 21% of the keys.

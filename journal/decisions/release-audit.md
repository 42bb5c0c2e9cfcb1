# The audit of release 0.5.0

## Problem

The campaigns run on one machine, with disks in memory, on etcd 3.4.16, and with one short fault at a time. `fleetgrad check` shares
its decoders with the system. So they do not test `fsync`, the recommended etcd 3.5 under partitions, or faults that overlap.

## Method

`tests/faults/audit/schedule.toml` lists the faults, and `checker.py` beside it tests the first table of `docs/promises.md`, except
`one_row_per_window`. It is stricter than `fleetgrad check` in two ways: a served version must be in a majority of the archives, and
every manifest record must match a payload that a client sent. Its test seeds a violation of each promise.

Each replica had its own virtual machine: two cores for `disks` and `upgrade`, and five cores shared by four clusters for `learning`.
`upgrade` used etcd 3.4.16, and the others 3.5.30. Every fleet was `scenarios/murrow.toml` with seed 7701. The `learning` fleets ran at
`time_scale=15`. Their histories were checked against a backup, and `versions verify` compared the replicas.

## Results

The first run was on `a96130b`. The two checkers agreed on every verdict.

| Schedule and fleet | Requests | Acknowledged | Last version | Violations |
|---|---|---|---|---|
| `disks` | 305,791 | 24,836 | 126 | 0 |
| `upgrade` | 200,131 | 12,697 | 152 | 2,575 in `fleetgrad check`. 0 in `checker.py` without the 1,754 `MALFORMED` outcomes from before the last 0.4.0 replica stopped |
| `learning`, honest, 6 hours | 575,256 | 172,319 | 699 | 0 |
| `learning`, 20% `mixed`, 6 hours | | | 696 | Not checked: the fleet's machine was lost with its history, for an unknown reason |
| `learning`, 70% `huge_noise`, 1.5 hours | 104,639 | 2,406 | 3 | 0 |
| `learning`, 70% `negated_reward`, 2 hours | 189,633 | 46,924 | 166 | 0 |

The thermostat's return is -4.303, tuned pre-cooling's -2.913 and version 0's -2.982. The honest run ended at -2.649 and `mixed` at -2.672:
0.986 of the gain over the thermostat, and 0.93 of that over version 0. Under `huge_noise`, 168 of 181 rounds paused as `too_few_passed`, and all 18,396
decided noise rows were filtered. The takeover caused 3 rollbacks and 41 rounds paused as `simulator_fall`. **That pause ends by itself**, so 163
versions were committed, and the evaluated return fell as low as -3.746.

The second run was on `f96579d`, with the fix below. Later commits changed the defence and the step, and were not audited live.

| Schedule and fleet | Requests | Violations | Result |
|---|---|---|---|
| `disks` | 308,684 | 0 | 129 versions. The peers exposed the hidden old disk |
| `upgrade` | 196,612 | 2,486 in `fleetgrad check` | 162 versions. `checker.py` finds none without the 1,742 `MALFORMED` outcomes from before the last 0.4.0 replica stopped |
| `learning`, honest, 2 hours | 204,889 | 0 | Return -2.670 |
| `learning`, 20% `negated_reward`, 2 hours | 197,104 | 0 | Return -2.700: 0.981 of the gain over the thermostat, 0.90 over version 0 |
| `learning`, 70% `huge_noise`, 1.5 hours | 120,820 | 0 | 165 of 177 rounds paused as `too_few_passed`, and no noise was applied |
| `learning`, 70% `negated_reward`, 2 hours | 182,788 | 0 | 3 rollbacks, 57 rounds paused, lowest return -3.727 |

One `versions verify` failed at about the time when a replica was rejoining, and passed afterwards. By mistake, one history was first checked
against another cluster's backup. Both checkers reported over 57,000 violations.

When a bare majority came back with one old or empty disk, the cluster refused service until the third replica returned, as it must.

## A connected majority had no leader

Both checkers passed the first run, but a probe of `/readyz` showed that the whole cluster stopped when the partition moved from one
replica to the next: for 11 s and 25 s in `disks`, and for 38 s in `learning`. `upgrade` had the same partitions and kept its quorum.

Service resumed 26 s and about 55 s after the affected link had been cut, which are retransmission times of TCP. In etcd's
`client/pkg/transport`, `NewTimeoutTransport` sets the read timeout through `Dial`, and `NewTransport` sets `DialContext`, which Go
prefers. That would explain why a silent peer stream stays open on 3.5 (by reading, and not at the tag of 3.5.30). The kernel's
timeout doubles up to 120 s. The existing watchdog restarts a member only while the others have a quorum.

| Option | Result |
|---|---|
| Lower `tcp_retries2` | Not tried. It needs root, changes the whole host, and leaves the default wrong |
| Restart any leaderless member | Not tried. It would interrupt slow elections on an overloaded machine, repeatedly |
| Restart once, if the same etcd process of a peer answers again after 5 s of silence, a majority answers, and six election timeouts pass without a leader | Chosen: `ConnectionWatchdog` |

The new fault `network/move_partition` reproduces it on etcd 3.5.30. Without the fix, no replica served within 25 s. With it, the quorum
was back after 10 s and a version followed after 14 s. A graceful stop wasted 2 s, because a leaderless etcd does not exit, so the
member is killed. `load/cpu_starvation` caused no restart. In the second run, the longest such outage was 9 s.

Two things remain. `make campaign-test` uses etcd 3.4.16, on which this fault should pass without the fix, so put 3.5 on `PATH` to test it.
And in one `network/drop_inbound_connections` on 3.5.30, directly after a partition, a third replica refused requests for 20 s while the
other two kept training.

## Other observations

- A 0.4.0 gateway answers `MALFORMED` without a log entry, and may give another outcome later. Both checkers report that in `upgrade`.
  Only the hostile clients received it. Release 0.5.0 commits the outcome.
- `fleetgrad fleet` of 0.4.0 trains through the upgrade, but cannot write its final report, because it cannot decode `job_update`.
- A wrong guess: overwriting only the changed files in place was meant to look like a block-level snapshot. The marker exposed it as a
  copy, so the first run did not test the peers' records. `hide_copy` replaced it.
- The checker's own first failures were its bugs: indexes start at 1, and a reply lists the queries' outcomes before the submission's.

## Review of changed tests

| Test | Verdict |
|---|---|
| `tests/agent/test_rollback.py`, the longest round trip | As strict. The helper must wait for one reply, and the mean round trip was too short for that. Tests without jitter are unchanged |
| `tests/history/test_seeded_bugs.py` | As strict. Without validation the same bugs reach the checker, and a new test covers validation |
| Rotation rows in `tests/agent/test_links.py` and `test_catch_up.py` | As strict at the old rotation of 120. **Looser at the new default of 30**: 65 instead of 50 KB per hour, and 3 instead of 2 hours to resume on a 30 KB budget. These are real costs of the default. The byte budget's assertion is unchanged |
| `database_end` in `tests/cluster/test_recovery.py` | As strict about data. A cut through a live entry must still replace the member. The old cut no longer must, but every retained entry is compared |
| `tests/faults`, live | Moved and marked. No limit, load or seed changed |
| `tests/faults`, model | Stricter: it drives the real commit state machine and adds automatic rollbacks. `make test` now runs 200 of the 2,000 short schedules and none with ICMP errors; `make unit-test` runs all |

# The audit of release 0.6.0

## Promises and method

| Promise | Source | Checked by |
|---|---|---|
| Durable, immutable, ordered and latest versions; at most once; the version lag; the pause rule | The brief | `checker.py` |
| No reply permits acting after an acknowledged stop or revocation; a device acts only within a lease from after its last stop | `docs/agent.md` | `permissions.py` |
| A rollback restores its source's weights; a second automatic one pauses until an operator resumes | `docs/algorithm.md` | `checker.py` |
| Service continues with a connected majority, and resumes by itself | `docs/promises.md` | A probe of each `/readyz` every second |
| The margin with 20% adversaries | The brief | Paired fleets |

`fleetgrad check` compares permissions with the log, so it would accept a log that lost a stop. `permissions.py` compares them with the start, end and
exit code of each operator's command. The simulated fleet stores nothing and its leases outlast a run, so `clients.py` adds 40 agents with files and a
lease of 30 s, on a machine that loses power.

Three machines of 6 cores ran `disks` for three clusters at once: a new one, and one each that began on `47e2900` and `0607e47` with that release's
fleet. This replaces the milder `upgrade` schedule. Three machines of 8 cores ran `learning` for six clusters. Four more ran the fleets, with seed 8801.
etcd was 3.5.30. Six learners overloaded their machines at `time_scale=15`, so 3 fleet hours gave about 200 versions instead of 360.

## First run, on `8e6c3c9`

The new cluster of `disks` had no violation in 299,166 requests, and `learning` none in 1,234,926. The mean returns of the last hour were -6.462 (honest),
-6.497 (20% `subgroup_minority`), -6.472 (20% `evasive_costliest_episodes`) and -6.479 (70% `negated_reward`). Without ranges, the takeover
caused two rollbacks and a pause until `training resume`, at -7.443. Version 0 has -7.108.

**Both upgrading clusters stopped for good after 105 s**, so their histories were not checked. Replica 1, still on the earlier release, lost its disk and downloaded
the archive of the upgraded replica 0. Format 3 raised an error that its download loop does not catch, so it crashed and asked the same peer again.
When replica 2 lost its disk 40 s later, a majority of disks was gone, and the cluster rightly refused service. The manual had a caveat for this.

| Option | Result |
|---|---|
| Upgrade the replica in the schedule, as the caveat said | Rejected. It changes the test, and a replica that loses its disk should need no operator |
| Send an earlier release the file with format 2 in its header | Not tried. It would hold entries that it cannot read |
| Refuse the file unless the request states a sufficient format | Chosen. Both earlier releases catch an HTTP error, ask the next peer, and at last apply the entries. On one machine, both recovered with two upgraded peers |

## Second run, on `80ad824`

The schedule and the seed were the same, and `docs/promises.md` has the figures. Both upgrading clusters survived every fault.

- The machine with the fleets of `evasive_costliest_episodes` and `huge_noise` was lost with its histories, for an unknown reason. Only the first run covers those two.
- Every wrong permission went to a revoked hostile client, in a reply without a policy part, before the last earlier replica stopped at 300 s.
  A history does not name the replica that answered, so only that timing and the new cluster's clean record attribute them to the earlier releases.
- `fleetgrad check` found 7 and 23 of them, where `permissions.py` found 8 and 31. Without the early `MALFORMED` outcomes, `checker.py` finds nothing.
- `rollout set` was refused five times while a replica ran 0.4.0, which has no rollout. The fleet of 0.4.0 again could not write its final report.
- In the new cluster, agents obeyed 8,035 stops. 198 leases ended by expiry or a restart.
- With a majority running, the longest outage after a moved partition was 4 s, and 9 s in the first run. Service returned within 5 s of restarting all replicas.
- Without ranges, the learner's check has a wider tolerance. That probably explains why both runs paused below version 0. It is not fixed.

Later commits changed the supervisor and the attacks, and were not audited on separate machines.

## Other checks

- The programs of the two earlier manuals ran, with their examples' scenarios and plug-ins. The OCHRE examples were not run.
- The old live test of a full disk also asserted that gradients are applied afterwards, and its replacement did not. `tests/agent/test_lease.py` now does.
  The changes to `test_rollback.py` and `test_key_safety.py` are as strict.
- `rollout report` took every day of zeros for missing readings, also on an air conditioner's own meter. That was found by reading, after a wrong guess:
  the message of the commit that fixed it says that the rule refused the meter file of 0.5.0's walkthrough. That file was refused because it had only three devices.
- With 70% adversaries on `examples/own_calendar` and `mismatch=1`, the learner before `8e6c3c9` fell to -7.39 under `drift` before its second rollback, where version 0 has -2.09.
  With `8e6c3c9` and the default ranges, `drift` reached -2.25 in 1.3 hours without a rollback, and `negated_reward` -1.56. Each is one seed in virtual time.

# The audit of release 0.6.0, repeated on the final code

Since `80ad824`, windows, election timeouts, the agent's downloads, the learner's pipeline and the gateway's replies had changed.

## Method

`checker.py` now tests `one_row_per_window`. `fleetgrad check` charges each applied row to some unused window. The audit instead recomputes every slot from the
server's key, requires it among the round's open slots, and counts filtered and superseded rows too. Its test finds a gateway that ignores slots.

The faults and their times were unchanged, and the seed was 9901. In a dry run with five clusters on 6 cores, a step on `year.toml` took 3 to 8 s. So `learning` got
nine 8-core machines for seven clusters, and `time_scale=10` for 2 hours instead of 15 for 3. The honest cluster then committed 229 of 238 rounds.
Two further clusters, both with `mixed` and `mismatch=1`, aim at the new code: 5,000 agents with `target_round_size=600`, above the early pull's threshold, and 750 agents of which 40% lose their carrier for an hour.
A wrong guess: the machines of the earlier runs were probably not lost for lack of memory, since two or three fleets used about 2 GB in the dry run. None was lost this time.

The dry run reported 19 to 44 violations of `latest_version` per cluster, but only if the histories of the fleet's and the devices' machines were joined. Each was clean alone, and shifting
one by 0.08 to 0.15 s removed all. The checker allows 0.01 s between clocks. The real runs therefore measured the offset at every restart (0.068 to 0.070 s in the first) and corrected the devices' times.

## First run, on `fd34981`

`docs/promises.md` has the figures of `learning`. The three `disks` clusters had 469,103, 439,109 and 281,216 requests, and the earlier releases' known faults.

**`permissions.py` found two violations of `permission_leased`** by current agents. Each sent a request 1.0 to 1.1 s after its lease had expired, and only then told its listener.
Forty agents share one thread there, and their leases expired together, so one pass over them took 2.3 s. `get_policy` compares the clock itself, so `runtime.policy` would have been right.
Firmware that follows the listener would have stopped late.

| Option | Result |
|---|---|
| Raise `POLL_SECONDS`, or give each agent a thread | Rejected. It changes the test |
| Let `poll` apply an expiry before its other work | Chosen. It cannot apply a renewal there, because a restored lease starts only after the first save |

- Under the two 20% attacks, 27% and 20% of honest submissions were `stale`, against 0.6% without an attack. The simulated fleet was too slow: the median time from installing a version to submitting
  was 37 s and 28 s instead of 1.6 s. Its workers also craft the attack, which is the probable cause.
- The takeover without ranges ended at -9.42 with no lasting pause, where both earlier audits had one. That looked like a regression. In virtual time, with 1,000 online agents and seeds 9911 to 9914,
  both `9fee337` and this code rolled back twice in 4 of 4 runs. The lowest returns were -11.3 to -17.0 and -11.3 to -13.1, where version 0 has -6.34. The pause held -7.34 to -8.15 before, and version 0 now.
  So the detection is not weaker, but a decline that settles within the tolerance is still missed. It is outside the promise, and not fixed.
- The fleet of 0.4.0 ended 100 s late, and again could not write its report.

## Second run of `disks`, on `dc20687`

The schedule, the seed and the checkers were the same, with 426,814, 434,609 and 242,744 requests. 636 leases ended by expiry or a restart, with no violation.
Without the `MALFORMED` outcomes from before the last 0.4.0 replica's upgrade, `checker.py` finds nothing in either run. `versions verify` passed on every cluster.

The second revocation began 2 s before a power loss of all replicas, and failed with exit code 1. So this run does not test a revocation that is on just two disks.

A third run, on `0743683`, covers the population rule of `96b110b` with the same schedule, seed and checkers. `docs/promises.md` has its figures. It found only the earlier releases' known violations, both revocations succeeded, and `versions verify` passed on every cluster.
The fleet of 0.4.0 died of SIGSEGV at 41 s, during the first power loss of all replicas, probably from the defect in `address-families.md`. Only the hostile clients and the 40 devices remained, so that cluster reached 17 versions instead of 68. The run was not repeated.

## Other checks

- **An update with an unchanged events file was refused on every upgraded cluster** whose file has events after `last_day`, as the earlier releases' own example does. Their jobs do not record such events,
  so all counted as new. That also blocked the update that supplies a 0.4.0 job's moved inputs, and failed its test, which `make test` does not run. The first update now warns and records them.
- `6982be0`, `47e2900` and `0607e47` each wrote a new cluster, backup, export and agent state, and all opened whole. Their manuals' commands, scenarios and plug-ins ran, with shortened durations, except those that need OCHRE, Box2D or MuJoCo and the benchmarks, which were not tried.
  A cluster of `6982be0` needs `learning.discount = 1` in an update. The error advised only a new cluster, and now names the simpler remedy.
- `fleetgrad fleet` with 0.5.0's `small.toml` showed a return of -12 on an upgraded cluster that had -2.4. It evaluates with the scenario's reward, whose `peak_charge` now defaults to 12. With the changelog's `peak_charge = 0`, it showed -2.6.
- The demo still printed a mean of 45,493 bytes an hour beside a maximum of 28,607, because its fleet runs for 20 minutes. It no longer prints the maximum.
- In a fresh clone on two shared cores, `make demo` took 4 min 25 s with the installation, and ended at -2.82 against pre-cooling's -3.19. The wheels and a local git URL installed and ran.
- The six loosened tests of release 0.5.0 have their original limits again.

| Changed test | Verdict |
|---|---|
| `test_links.py`, `test_row_chunks.py`, `test_linearization.py`, `test_crashes.py` | Stricter |
| `test_corrective_steps_limit_the_overshoot_before_feedback_arrives` | As strict. It lifts a new bound that would hide the effect that it measures |
| `test_refinement.py`, the gain | **Not as strict.** The ratio of the summed ratings had to be below 0.95, and was 0.954 after the homes' reward changed. The mean ratio must now be below 0.9 |
| `test_home_controller.py`, the setback after a refusal | **Narrower.** It now assumes a full log, because a home's first week allows smaller changes |

# Checking the promises under faults

## Problem

The promises are about what clients see, and the bugs that break them need a rare order of events. Unit tests
written beside the coordinator share its assumptions. The checker was therefore specified from the promises,
and decodes entries but replays them with its own code.

## The checker

| Option | Outcome |
|---|---|
| A general linearizability search (Knossos, Porcupine) | Not built. The search is exponential in concurrent operations, and 3,000 agents with 20-minute round trips overlap by the thousand. Version numbers already give the order, so no search is needed |
| One pass, then a sorted running maximum of observed versions | Chosen. 3,000,000 events take 18 s and 1 GB on one core of a busy machine |
| Time events with the agent's `now` | Rejected: it is scaled, and differs between processes. The recorder reads the wall clock, before a send and after a receive |
| One skew allowance for all comparisons | Rejected: 0.1 s hides a stale read, whose window is a few milliseconds. Files of one host are compared exactly |

Two rules needed care. A part of a download whose target the agent named may be older than the head, so it
counts as an observation but not as a read. `malformed` follows from the payload alone, and a later query,
which has no payload, cannot repeat it, so it only has to be never applied.

## The model

The real agent, gateway, `close_round` and archive run on an in-memory log with compare-and-swap.

- Each seed switches off about half of the fault rates. With all of them on, few rounds commit and the checks
  cover little.
- The gateway reads through a view whose `state` lags while its lookups do not, as a read-only SQLite
  connection does.
- A schedule of 5 faulty rounds costs 60 ms, and one of 30 rounds 180 ms. The profile is flat: encryption,
  codecs, the agent's planner and SQLite each take about a tenth. So the default suite has many short
  schedules, and `make fault-test` the long ones.
- The first 300 schedules of 10 rounds found nothing. 3,600 schedules of 30 rounds found the revocation bug
  below 7 times, so short schedules alone would probably have missed it.

## Real processes

| Need | Tried or considered | Chosen |
|---|---|---|
| Partitions | TCP proxies: etcd's peer URLs are cluster-wide, so a proxy cannot tell senders apart. iptables: not installed everywhere | A network namespace per replica, and `ip rule ... blackhole` in the namespace that routes between them |
| Addresses | Point-to-point addresses with one router address worked on one machine. On another, where new namespaces inherit `arp_ignore=1`, ARP went unanswered | A /30 per replica |
| One-way partitions | Dropping one direction's packets breaks TCP both ways | That, and also dropping only the connections that one side opens |
| A fault at an exact stage | Random timing: an append takes about 10 ms of a 2 s round | A `sitecustomize` hook, with which the process sends itself SIGSTOP at the stage |
| An old disk | `cp` alone is detected by the marker's ctime, and never tests the peers' records | Also a snapshot, for which the marker is made valid again |
| Ending the fleet | SIGINT, which a background shell makes its children ignore: the first long runs never ended | SIGKILL. The workers notice and close their histories |

To see that the real-process suite can fail, the supervisor was patched to trust every non-empty directory.
`disk/bare_majority_snapshot` failed on its first run: the lagging replica served a policy while the only
holder of the newest version was down.

## What the tests found

Each defect was fixed in the product. No test's limits, workload or seed changed to make it pass.

| Defect | Found by | Evidence |
|---|---|---|
| A revoked device was served, and got `pending` after `revoked`, if its session was evicted while its request waited | Model | 7 of 3,600 long schedules |
| A replica that died late in a round took its third of the pending submissions along, so the round paused and the next version was a whole round late | `bench failover` | 3 of 20 trials, worst 7.7 s with 7.5 s rounds: 187 rows where 189 were required. With the learners' mirror of pending submissions, the worst of 20 was 1.56 s |
| A member resumed with a damaged etcd database, applied the intact log to other keys, and was believed | `disk/corrupt_etcd_database` | One version number with two digests (4,070 violations); version 1 served for a minute after version 2 (2,089) |
| A leader with a truncated etcd database could send no snapshot, so no replica could rejoin | The same, then `disk/empty` | 3 of 8 campaigns stalled, and 8 of 12 that used only these faults. With the database verified against the peers, 0 of the same 12 |
| Changed keys in one archive's `decisions` table made its learner apply gradients twice. The two healthy replicas rejected the entry, discarded their archives and copied the damaged one | `disk/corrupt_archive_rows` | 66 violations after 5 faults. With the tables verified at start, none in 48 faults on archives and empty disks |
| Local clusters took their ports from the ephemeral range on machines where that starts at 16,384 | `bench failover` | A restarted replica could not bind for 120 s |

Wrong guesses:

- The stalled rejoin was first blamed on CPU overload and on restarts of the leader. About 200 rejoins under
  those conditions never stalled. The three failed runs had one thing in common, a corrupted etcd database on
  *another* replica, 8 to 80 s earlier, after which the cluster had looked healthy. Damage can be latent, so a
  campaign must run many faults against one cluster, not one fault against each.
- The campaign stopped at a stall without checking the history, so the fork first looked like a liveness bug.
  It now checks the history in either case.
- About 50 random corruptions of the archive file found nothing: they hit entries or page headers, which are
  verified. A fault that was aimed at the one unverified table failed on its first run.

## Repeating the check after the last fixes

The check was repeated with new seeds, each run once, and found no violation and no stall. docs/promises.md has
the figures. They replace those of earlier commits, which had no violation either: 79 faults each on three
replicas (seeds 4 and 5, slowest recovery 10.4 and 12.0 s) and on five (seed 6, 10.1 s), and 40 faults on separate
machines. The repeat on five replicas covered only 22 of the 79 faults.

- The schedule on separate machines does not wait for recovery, so it gives no recovery time per fault. The longest
  intervals between new versions in the clients' history were 22.9 s (two power losses of all replicas, 10 s
  apart) and 21.0 s (one, and then a partition of all three). An isolated power loss of all replicas cost 10 to 14 s.
- `2c4a890` changed the restore test, because the table comparison now finds a changed device name before the hash
  chain does. The test is stricter than before: it keeps that corruption and adds one that only the chain finds. It
  fails when the hash comparison is removed from `archive_checks.py`, and when a table mismatch is not reported.

## Failover in real time

The benchmark runs at four times real time, which makes the agents' timeouts four times shorter too. A run at
`--time-scale 1` was ended after about 12 trials to free its machine. In the learners' logs no round had paused, and
the slowest commit came 1.44 s after its close, so the acceleration does not seem to flatter the result.

| `target_round_size` | Machine | Worst delay of 20 trials |
|---|---|---|
| 375 | Idle | 1.56, 1.59, 1.72 s |
| 187 | Load average 65 on 32 cores, two runs on the same 8 | 60, 53 s. Eleven trials of 40 were whole rounds late, three of them after a kill of the learner alone. No violation |
| 125 | Idle | 1.58, 1.49 s |

The overloaded runs kept no logs; cpu-starvation.md reproduces them. Smaller rounds also
leave less slack: at 125, rounds had about 100 rows and as few as 78 after the warm-up, against 75 required.

At `0f96187`, one trial of 40 was a whole round late on an idle machine, with 73 rows of 75, so that slack is too small
for the 3 s goal to hold in every run. The same run reported a traffic ratio of 0.99, which a maximum over a mean should
not give. The first 24 rounds now have shorter windows, with 406 honest requests per round against 253 later, and the
baseline fell inside them. With a warm-up of 36 versions the ratio was 1.24.

## The whole suite as one command

`make fault-test` first ran whole on nearly the code of `6982be0`: 73 tests passed in 45 minutes on four cores, with no
failure to fix. Its campaigns use 300 agents, so the figures for 3,000 come from separate campaigns. Those at `0f96187`
replace runs of 79, 79 and 22 faults on earlier commits, which had no violation either.

## The audit of release 0.3.0

Every change since 0.2.0 was read against the promises, and the campaigns then ran once each on `c41be5a`, on seven cores of a busy machine:

| Run | Faults | Requests | Acknowledged | Versions | Slowest recovery | Violations |
|---|---|---|---|---|---|---|
| `--seed 21` | 81 | 516,360 | 66,633 | 243 | 17.4 s | 0 |
| `--seed 22` | 81 | 518,844 | 64,942 | 244 | 11.0 s | 0 |
| `--seed 26` | 81 | 488,499 | 59,326 | 224 | 10.6 s | 0 |
| `--seed 23 --replica-count 5` | 81 | 622,051 | 79,607 | 295 | 12.8 s | 0 |
| `--seed 25 --replica-count 5` | 81 | 582,518 | 74,459 | 273 | 11.3 s | 0 |
| A scripted rolling upgrade of three replicas from 0.2.0, with its data and agents | 30 | 297,813 | 34,708 | 136 | 12.2 s | 0 |

Only seed 26, which had no second checker, included the release's last change, the limit on fetches after losses. The upgrade had 20 faults
between mixed releases, 5 rollbacks, 20 revocations and 24 backups. `make fault-test` passed in 41 minutes. The runs before these had no violation either:

| Run at `0f96187`, on an 8-core machine | Faults | Requests | Acknowledged | Versions | Slowest recovery |
|---|---|---|---|---|---|
| `--seed 11` | 81 | 447,186 | 60,093 | 234 | 8.8 s |
| `--seed 12` | 81 | 451,860 | 57,368 | 230 | 19.0 s |
| `--seed 13 --replica-count 5` | 81 | 513,658 | 74,267 | 283 | 14.9 s |

`make fault-test` passed there with 74 tests in 44 minutes on five cores. Before 0.2.0, the slowest recovery in twelve campaigns of only
damaged etcd databases and empty disks took 52 s, and the model's last honest agent recovered after 103 rounds at worst.

| Finding | Evidence | Outcome |
|---|---|---|
| The stage `before_acknowledgement` wrapped `Gateway.advance`, which the gateway's process no longer called | Its four faults waited 60 s for the stage, which ends a campaign. The default suite does not reach any stage | It wraps `apply_entries`, and now stops before the first acknowledgement |
| Agent IDs that are not enrolled displaced new agents from the queue of first contacts | At 50,000 datagrams a second, 156 of 200 new agents got a policy, against 194 with 0.2.0 | Batched lookups; see reconnection-storm.md |
| An agent that restarts after lost fetches can stay nearly silent for 85 minutes | One of 4,000 model schedules | Fewer parts per fetch after losses; see below |

### The second checker

It replays the log and the histories with its own code, and also checks what histories omit: the rollback flag, sequence recovery
and, in the upgrade, the administrator's reads and writes. It made 6.2 million checks in the five runs. On a trial history it reported
232 violations when one version's decisions were deleted, and 3,049 when requests were dated 0.5 s later.

Its own probes were nearly useless in all runs but seed 25. In the sandbox a client has another source address for each replica, so a
probe that rotates over the replicas never has a valid cookie: 57 were served with seed 21, and 13,221 once each kept to one replica.

### Changed tests

- `test_lost_decision_is_not_answered_as_unknown_and_is_repaired` needed a second decision to evict the cached manifest. It still
  fails when the check for a missing row is removed.
- Two corruptions of the `agents` table moved from the check at start to the complete check. That follows the product: an archive
  over 30 MB now serves before all devices are verified, and each read still verifies its row.
- The model answers a round's waiting requests at once and has no queue of first contacts. Only the service's tests and the
  campaigns cover those two paths.

### Unknown agent IDs, after the fix

Each of three gateways had one worker, and received random IDs on loopback for 45 s. Meanwhile 200 new agents started, and had at least
35 s. The releases alternated three times on seven cores.

| Datagrams a second per gateway | Release | New agents with a policy | The slowest of each run | Online requests served |
|---|---|---|---|---|
| 20,000 | 0.2.0 | 600 of 600 | 0.11, 0.11, 0.11 s | 100% |
| | 0.3.0 | 600 | 0.11, 0.11, 0.11 s | 100% |
| 60,000 | 0.2.0 | 600 | 12.0, 10.6, 11.9 s | 98.9% |
| | 0.3.0 | 600 | 0.12, 0.12, 0.11 s | 100% |
| 100,000 | 0.2.0 | 589 | 25.6, 25.8, 26.3 s | 70% |
| | 0.3.0 | 600 | 0.34, 0.40, 26.4 s | 99.4% |

### A restart after lost fetches

A lost fetch of eight parts reserves about 20 KB for 25 minutes. With seed 52243 an agent restarted with 277 KB reserved and 7 KB
used. Replies to the old process could still arrive unseen, so the meter counts reservations as used 25 minutes later, and they leave
the sliding hour after 85. The four slowest schedules all had this cause. The suite's 2,000 seeds pass, so only new seeds showed it.

| Code, seeds 50000 to 53999 | Over the limit of 120 rounds | The four slowest, in rounds |
|---|---|---|
| 0.2.0 | 0 | 113, 116, 116, 117 |
| 0.3.0 | 1 | 113, 114, 117, 153 |
| Fetches of at most two parts while overdue requests reserve a quarter of the budget | 0 | 99, 99, 102, 108 |

The slowest schedule of 0.2.0 has the same cause, so its zero is probably luck. The third variant is in the release. On 4,000 further seeds, 60000 to 63999, it
had no miss, and the slowest took 106 rounds. It gives no bound, since small reservations add up too. Counting reservations for less time would give one, and
would break the byte budget, which ranks higher. Two simulated hours of 3,000 agents gave the same report with and without it, so the attack matrix was not restarted.

## The audit of release 0.4.0

The changes to the agent and the server since 0.3.0 were read against the promises, and each run in docs/promises.md ran once, on `69cd159`.
The runs with real agents used `4c35e74`, whose agent and server are the same. No existing test was removed or weakened: two in
`test_round_clock.py` pass the new argument `start_time`, and keep their expected values.

| Finding | Evidence | Outcome |
|---|---|---|
| A queued ICMP error, with or without a request's nonce, dropped the next request to that replica | A server that had reopened its port received nothing, and did with 0.3.0 | The transport empties the queue before it sends |
| An ICMP error can exceed its request's reservation | By 588 bytes for a 1,201-byte submission over IPv6. If it is duplicated, by 1,876, and by 548 over IPv4 | Stated in docs/agent.md; see closed-ports.md |
| No model schedule reached the retry after an ICMP error | The model had no such errors | `has_icmp_errors`. It is an option because its random draws would change every existing seed, including regression seed 52243. The slowest of 4,000 schedules recovered in 99 rounds with it, and in 101 without |
| Campaigns hardly reach the immediate close after an overrun | 1 of 709 rounds in three campaigns | One campaign with a 2.2 s sleep in the step: at least 69 of its 78 rounds were followed by an immediate close |
| One very late reply makes an agent submit for several future slots at once | After a link was down, TCP delivered replies 69 s late. Such agents of both releases sent about 25 requests in 0.2 s, and got `overloaded` for the last submissions | Not changed: it breaks no promise. The likely cause is the planner's lead, which follows the round-trip estimate |

The expected retry storm did not occur, because an ICMP error goes through the same backoff as a timeout. With all replicas down for
23 s, the busiest second of 90 UDP agents had 43 requests, against 39 without a fault and 58 for agents of 0.3.0. After an immediate restart of all
replicas, the last UDP agent was served within 11 s over IPv4 and 21 s over IPv6, in both releases. The fault fell at different phases of the round.

### Another second checker

It was written anew, and decodes the entries, manifests and histories itself. It also requires that a client sent every payload in
a manifest, and that no interim outcome follows a terminal one. It made 4.6 million checks in the four campaigns, and named each of 12 planted
violations, one per promise, in the history of seed 41.

It first seemed to miss the stale read. The plant had lowered a reply from version 233 to 228, but its request had left 36 s earlier, at version 224,
so that was no violation. Slow links hardly test `latest_version`; the fast agents and the probes do.

## A race in the test of a moved replica

`test_dead_machine_is_replaced_at_a_new_address` failed once on a loaded machine, and the harness hid the error. It recurred in 2 of 20 runs: the
test's own writer loaded the dead replica's new key with its old certificate, while `move_replica` replaced them. The writer now skips a stopped
replica whose credentials do not load, as it does when that replica refuses the connection.

## Four suites at once starved the walkthrough

CI ran four suites together, each sized to all 32 cores, at a load average above 120. In one of two such runs, the walkthrough's fleet, which runs at 12 times real time, committed
5 versions in 34 rounds. That left too few rows to rank the adversaries first, though no device was accused. The suites now run in turn, and no test changed.
The shorter windows after a shortage of rows (carrier-outages.md) may have deepened the starvation; that was not isolated.

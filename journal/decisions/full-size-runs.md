# Where the time goes in 0.9.0, before and after the speed work

## The question for separate machines

Five 8-core replicas and 3,000,000 online devices do not fit 32 cores, and one machine has no distance between sites.

1. How long do a round, a fetch, an enrolment, a mass revocation, a restart and a takeover take at that size, before and after the speed work?
2. Do full-1 to full-5 (0.8.0) still show there?
3. What breaks first with every enrolled device online, and in a storm while a site is lost?

The smallest cluster for this is the five replicas, one machine for the operator and the repository, and one for the generator. The last question needs two more generators.

## Method

Two clusters, 95 core-hours together, each with five 8-core AMD EPYC virtual machines and five gateway workers on each. The sites were a, a, b, b and c, with round trips of 30 ms (a to b), 55 ms (b to c) and 80 ms (a to c).
The operator, MinIO and the generator had no added delay. 10,000,000 devices were enrolled, and `bench scale` kept 3,000,000 online, at 22,300 requests a second.
**Before** is 1d13ec07, and **after** is eb5c49c4. The later changes of the learner, the child processes and the submission's size were not run at this size.

**The second cluster was slower.** Preparing a step, which hardly changed, took 1.4 times the CPU time there, and its hosts took 0.5 to 1.6 cores of a machine, against 0.1 to 0.3 on four of the first five.
Each figure is one run. Only the table under "On the same machines" alternates the versions.

## Results

| | 0.8.0 | Before | After | Limit | Goal |
|---|---|---|---|---|---|
| Counts; a label query, in seconds from the start after a crash | 216 to 351 | 24; 18 | 15; 21 | Mapping the table, 1 | 10, missed |
| The same from the quorum, after a restore. The quorum took 11 s more | 216 to 351 | 118; 92 | 46; 70 | Reading the log, 20 | 60, missed for labels |
| Revoking 1,250,000, with stops meanwhile | 183 | 141 | 43 | Rewriting the pages, 7 | 20, missed |
| Enrolling 10,000,000 across the sites | 792 | 621 | 254 | 45 | 90, missed |
| A takeover of 10,000,000, with 1,250,000 revocations | 178, of 11,236,000 | 127 | 73 | About 30 | 90, **met** at this size |
| Cores of a replica's gateways and etcd | 1.78 | 1.1 | 1.6 | 0.03 | 0.6, missed |
| A fetch's p99 in the median 10 s, ms | 251 over the period | 249 | 167; 199 over the period | 55 | 110, missed |
| A round, from the close to the last acknowledgement, ms | 425 | 354 | 357 | 112 | 224, missed |
| `bench round`, p99 in seconds, three alternating runs on one idle machine, at 4efeda16 | 0.31 | 0.31, 0.28, 0.27 | 0.30, 0.27, 0.33 | | 0.15, missed |

Ingest beside busy processes [did not change](ingest-beside-busy-processes.md). The first enrolment after the work took 539 s, because of [scale-2](../bugs/commands/scale-2-0.8.0-rollout-commands-slowed-an-enrolment.md). The 254 s has that fix.
Both had a `rollout set` every 28 s, and the earlier runs had none. The revocation, the crash and the restore after the work had 3,333,000 online, who never left.

### A round

Ten rounds of about 2,960 rows each. Milliseconds after the close, in the median (and the worst) round. Before, the leader was at site a, where the limit is 150 ms. After, it had moved to site b, where it is 112.

| Phase | Before: half, 90%, last | After: half, 90%, last | Before, up to 90%: wall = CPU + run queue + blocked | After | Why the last was last |
|---|---|---|---|---|---|
| Rows received, from 25 workers | 38, 88, 89 (101) | 24, 33, 35 (74) | 31 = 8 + 1 + 21 | 30 = 11 + 1 + 17 | Distance: site c |
| Round computed | 224 (293) | 223 (380) | 136 = 121 + 6 + 9 | 188 = 101 + 20 + 68 | One thread, which now also waits for two others |
| Entry committed | 279 (373) | 275 (480) | 60 = 10 + 1 + 49 | 58 = 12 + 3 + 43 | A majority's round trip and disks |
| Archive written | 304, 328, 328 (427) | 300, 315, 315 (524) | 4 = 3 + 0 + 1 | 4 = 3 + 0 + 1 | Distance: site c |
| Entry applied | 310, 335, 336 (487) | 306, 321, 327 (531) | 3 = 2 + 1 + 0 | 3 = 2 + 1 + 0 | The same |
| Last acknowledgement sent | 325, 347, 354 (626) | 324, 345, 357 (658) | 13 = 11 + 1 + 1 | 15 = 13 + 1 + 1 | Site c, or a machine with over a core of steal |

The pull gained 54 ms, and the slower machine lost as much in the computation. Its host took 1.6 of its cores.

| Cores of one replica, of 8 | Gateways | etcd | Learner | Admin | Kernel and tunnels, outside those | Disk wait | Steal | Idle |
|---|---|---|---|---|---|---|---|---|
| Before, without the one slow machine | 0.59 to 0.84 | 0.37 to 0.49 | 0.14 | 0.15 | 0.4 | 0.06 | 0.1 to 0.3 | 5.8 to 6.2 |
| After | 1.16 to 1.23 | 0.34 to 0.48 | 0.15 | 0.25 | 0.4 | 0.06 | 0.5 to 1.6 | 3.5 to 5.0 |

### On the same machines

The gateways and learners of the second cluster were restarted on each version in turn, under 25,200 requests a second, and measured for 55 s. etcd's leader stayed at site b throughout, which favours the old code.
After a restart, a worker also derives or checks session keys in the background, so the gateways' cores are upper bounds.

| Two turns each | Fetch: median | p99 in the median 10 s (the worst) | Gateways' cores | etcd's | Acknowledgement p99 of each round and shard |
|---|---|---|---|---|---|
| Before | 105, 111 | 193 (205), 227 (292) | 1.11, 1.15 | 0.57, 0.56 | 402 to 466 |
| After | 96, 103 | 137 (193), 210 (394) | 1.22, 1.28 | 0.41, 0.41 | 319 to 422 |
| After, with an interval of 60 ms at every distance | 103, 104 | 165 (190), 165 (187) | 1.18, 1.15 | 0.33, 0.32 | 265 to 322 |

So sharing the confirmations saves a quarter of etcd's time, and the shorter intervals spend most of that. The cores' rise in the first table is the machines'.
The last row is cheaper, and its rounds were faster. Its p99 is worse in quiet periods, in which the shipped intervals had 119 to 134 ms. Two turns with uneven steal do not settle that choice, so it stays.

## Beyond the target

| Case | Result |
|---|---|
| The leader's site killed, and a stop | 12 of 12 rounds committed. The command took 1.4 s. It stopped 97.0% within 300 s, and 99.997% within that plus their round trip. Fetch p99 was 253 ms, and 5.7 s with retries |
| A storm of 3,000,000 on the three remaining replicas | **The generator was the limit,** at 78,000 requests a second, and served 55% in 90 s. Fetch p99 was 330 ms, with no refusal for overload. This question stays open |
| All 10,000,000 connect in 210 s | Up to 170,000 requests a second, with the generator up to 1.4 s late. Fetch p99 was mostly 0.2 to 0.45 s. Most rounds paused, because the fleet had been absent and then grew faster than its slots |
| All 10,000,000 online, at 73,500 requests a second | 5 of 5 rounds of 9,000 rows committed, in 459 ms. Fetch p99 was 131 ms, and 0.6% missed their slot. A replica had 4.1 to 5.4 idle cores, and used 6.1 GB |

No generated device was served an outdated version, in 128,000,000 requests. The six shards that ran to their report found no wrong reply and no violation in their real agents' histories. The two that ran through the restore were killed without one.

**What breaks first** is not the steady load, but bulk work beside it:

- **The first minute after a restore.** The table's rebuild and the gateways' key derivation leave no core idle, under 95,000 requests a second. The median fetch took 2.7 s for 20 s, and the p99 was 4 to 9 s for a minute.
  Before, with a rebuild on one core, they were 0.12 and 0.26 s, though those gateways had had 20 s to derive keys. The table's children ran at niceness 5, and [now run at 15](../bugs/replicas/scale-3-0.8.0-bulk-work-slows-devices.md). Stops took 2 to 4 s to commit, against the goal of 2.
- **A mass revocation.** One replica refused about 4,000 requests of one shard as `CATCHING_UP`, once. Fetch p99 rose to 0.5 to 1.0 s, against 0.4 to 0.7 before.
  Stops by label committed in about 1 to 2 s, but their commands ended after 6 to 9 s, against 1.6 to 2.7.

## full-1 to full-5

| | At full size |
|---|---|
| full-1 | Four stops by label, one for all devices and a revocation all succeeded at once, after two crashes and two restores. After a crash they committed in about 1 s. The label commands then check their label for 6 to 19 s |
| full-2 | A mass revocation with stops raised the unrevoked shard's requests by half, presumably as devices acknowledged those stops. An enrolment beside online devices was not run |
| full-3 | A revocation took 1.4 and 4.0 s after a restore |
| full-4 | No replica of the first cluster refused requests, except at its starts |
| full-5 | Before, the first scrape of each replica still lacked the rollout. After, 9 of 9 scrapes had it, during a ramp and a revocation too |

## What stands in the way

- **A round:** the computation after the close is a serial chain, 100 ms of CPU time on the leader's main thread ([concurrent-step.md](concurrent-step.md)). The goal leaves about 80 for it.
- **A fetch:** a confirmation from site c takes 85 ms, and the request first waits for one to begin ([shared-confirmations.md](shared-confirmations.md)).
- **The gateways' cores** are a fixed cost for each batch of each worker. From 22,000 to 73,500 requests a second, they did not rise. Fewer workers would meet the goal sooner, but storms need five.
- **An enrolment** spends about 60 s in the client before its first entry. The serving admin process then uses 1.1 cores, at 50,000 devices a second, and each archiver half a core ([bulk-write-pipeline.md](bulk-write-pipeline.md)).
- **A revocation** took twice the extrapolated time. It was not profiled at this size, and six stops interrupted it.
- **After a crash,** 11 s pass before the quorum, which alone exceeds the goal.

## My errors

- My script deleted the first restore's archives after copying them, so those replicas downloaded the log, and took 99 s to reach a quorum. That figure is not a normal restore's.
- I compared two clusters without checking their speed first, and only then alternated the versions on one.
- `round_timeline.py` estimated each clock's offset once, although they drifted by up to 50 ms. It now does so for each round.

## Questions for a third cluster

1. Does scale-3 remain with its fixes: the first minute after a restore, a mass revocation, and the exit of a stop by label?
2. What breaks in a storm of 3,000,000 while a site is lost, once the generator is not the limit?
3. Do devices that need long catch-ups, an enrolment beside online devices, or a power loss during bulk writes break a promise?

They need the same five replicas, one machine for the operator and the repository, and three for the generator.

## The third cluster

A model tester ran it, and wrote this section.

**Method.** One cluster, 65 core-hours, at 3c68b166, with the replicas, sites and round trips above. Six 8-core machines ran 36 generator processes, and 1,500 real agents ran beside the operator.
All were AMD EPYC (family 25, model 17). A Python loop took 90, 94, 55, 58 and 56 ms on the five replicas, and their hosts took 0.7, 2.1, 1.0, 1.2 and 0.7 of 8 cores on average, and up to 2.8. **So this cluster was slow and uneven, like the second.**
The generator was that of `bench scale`, extended to record leases by label and to download after a rollback, as an agent does. One device had another spelling of each of the first 100 stopped labels' values.
From the takeover on, the replicas' data was on a loop device, so that a power loss could drop unsynced writes. Each figure is one run.

| Case | Requests a second | Fetch p50; p99, s | Refusals | A stop by label: commit; exit, s | The work itself |
|---|---|---|---|---|---|
| Undisturbed | 21,000 | 0.11; 0.36 | None | 0.9; 2.3 | Enrolling 10,000,000 took 309 s |
| Revoking 1,250,000 by label | 33,000 | 0.14; 1.2 | 41,817 `CATCHING_UP`, 3.2% | 2.5 to 3.3; 4.9 to 6.1, both with 1.5 s of my error | 41 s; the first after 2.5 |
| Beside a takeover | 32,000 | 0.12; 0.5 | | 0.9 to 2.1; 2.3 to 4.9 | 99 s; the quorum 9 s after the start |
| The first minute after it | 166,000, of which 79,000 answered | **7.1; 16** | 117,868 `NO_QUORUM` before the quorum | Six at once: 2.6 to 3.5, then 1.0 to 1.4; **11 to 22**, and 3.6 from 50 s on | One revocation 4.0 s. 2,441 by label: all committed in 21 s, exit after 66 |
| The second minute | 171,000; 104,000 | **6.8; 12** | None | 1.1 to 1.3; 2.8 to 3.2 | From the quorum: a label query after 76 s, counts after 115 s. The p50 was 0.16 s after 160 s, and the first version came after 155 s |
| Enrolling 1,000,000, with a share of 0 | 36,000 | 0.31; 1.8 | 167,021 `CATCHING_UP`, 5.9% | | 89 s. Requests did not rise, so full-2 is gone |
| Revoking 1,000,000 from a shuffled file | 26,000 | 0.12; 0.39 | No `CATCHING_UP` | 0.8 to 1.3; 1.6 to 2.7 | 58 s; the first after 9.4 |
| A storm without the leader's site, of devices that know no round trip | 512,000 at first; at most 159,000 answered | 0.54; 8.9 | Millions dropped, hardly any refused | 0.9 to 1.3; 2.1 to 2.9 | 50% served in 74 s, **61% in 90 to 180 s, 87% in 220 s** |
| The same, of devices that restored their round trip | 616,000; 136,000 | 0.47; 8.5 | The same | 1.1 to 1.5; 2.3 to 2.9 | 50% in 58 s, 60% in 70 s, **86% in 210 s** |
| The first minute after a power loss of all five, during an enrolment and a revocation; two started 40 s late | 107,000; 50,000 | **4.1; 32** | 95,263 `CATCHING_UP`, 32,215 `NO_QUORUM` | 1.9 to 2.0; 2.3 to 4.4. One in flight took 16.5 | The quorum after 14 s, counts after 21, a version after 57. The revocation exited with 0. The enrolment exited with 1, and its repetition completed it in 97 s |

**No answer was wrong, except one count** (release-1), in 128,000,000 requests.

- No version was outdated, and only revoked devices were refused as revoked. The served digests equal the log's; the last of 51 was committed after I had copied the log.
- Each of 82 successful stops by label covered every spelling, and no request that was sent after a stop's commit got a lease. The takeover kept the 11 stops that were confirmed during it, and the 6 after the fence exited with 1.
- After the power loss, all five archives had the same 12,504,600 devices, and exactly the 2,877,467 expected revocations. `agents list --revoked` listed exactly the 1,250,000, in 138 s.
- 3,151 counts by label and 19 of `acting_count` were exact, and `unstopped_count` covered the generator's acting devices in 26 of 26 readings. `fleetgrad check` found no violation in 30,351 requests of 1,837 agents.

**What breaks first** is the first contact of a device with a worker, whenever millions make one at once.

- **scale-3 remains.** The exit of a stop during a revocation improved a little, from 6 to 9 s to about 4 without my error. `CATCHING_UP` did not: it came mostly from the replica with 2.4 cores of steal, and from every replica during an enrolment.
  The time after a restore was worse than before: an overload of 150 s. No core was idle, the gateways got 2.5 to 3 of the 5 that they wanted, and the two replicas that I checked each dropped over 1,000,000 first contacts. Timeouts then multiplied the load by eight. The runs are not comparable, because the disks differed. [A later run](release-audit-third-round.md#limits-of-this-run) found that these devices did not download after the restore.
- **The table of session keys stays mostly empty under load.** Its deriver pauses while a worker is over 20% busy, which a worker with 3,000,000 online mostly was. 13 minutes after the enrolment, the tables had 31% to 63% of the keys, and 10 minutes after the restore 23% to 44%. So most first contacts of both storms cost an X25519 exchange.
- **In a storm, three replicas admit 25,000 to 38,000 devices a second,** with all gateways busy, so 3,000,000 need at least 80 s. The generator offered four times what they answered.
  **After the first minute, the devices' backoff is the limit.** Without a round trip, a device's timeouts are 4, 12, 36 and 108 s, and only the short backoff between them has jitter. The devices returned in waves, and the replicas served no new device from 50 to 60 s and from 90 to 180 s.
  With a round trip, the replicas were below their capacity from 70 s on. A tenth of those devices wait 20 to 1,200 s for each timeout. Two and three rounds paused.
- **`--wait` is slow to succeed.** A stop of one label stood at 93.6% after 353 s, when 98% of its connected devices had stopped, because it counts those that left in the last 10 minutes. After a restore and a revocation, it counts none as stopped (stop-16).

Long catch-ups were not run: the cluster had only 50 versions. No `--wait` ran until its success.

**My errors.**

- Until after the first revocation, no process had cached bytecode, which added 1.5 s to each command.
- A revoked generated device repeats a refused request at other replicas, where an agent waits an hour. That raised the load by half after the first revocation.
- The generator's timers were up to 8 s late in a storm's first 10 s, because every device is due at once, and up to 6 s on the slowest machine afterwards. Generated devices do not update their round trip, and do not poll before their first download.
- The enrolment of 1,000,000 began in the last 20 s of the restore's overload, which its row omits.

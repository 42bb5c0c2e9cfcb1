# Measure where the time goes at full size, and load the cluster until it breaks

## The question for separate machines

The full size is five replicas of 8 cores and 3,000,000 online devices, whose generator needs more cores. That does not fit 32 cores, and one machine has no distance between sites.

1. At that size, how long does each phase of a round take on each machine, against the limit, and what do the machines wait for?
2. Does a replacement of the server key work with 3,000,000 online and a replica killed part-way? One machine reached 100,000.
3. What breaks first at two and three times the target, also while a site is lost?

The smallest cluster for this is the five replicas, two 8-core machines for 3,000,000 generated devices, and two more for the last question.

## Method

One run of 6b23e845, 70 core-hours. Five 8-core AMD EPYC virtual machines with five gateway workers each were at sites a, a, b, b and c, with round trips of
30 ms (a to b), 55 ms (b to c) and 80 ms (a to c). The repository was a MinIO. 10,000,000 devices were enrolled, and a fifth of the online ones were hostile.
Their gradients were precomputed. The load was six shards of `experiments/scale_with_replacement.py`, with 1,500,000 devices and 1,500 real agents each.

`benchmarks/round_timeline.py` gives the phases, and `benchmarks/machine_usage.py` the machines' time. The hosts took 0.2 to 3.9 of a machine's 8 cores (steal),
and the traffic passed through tunnels on the machines' own cores, with an MTU of 60,000. So these machines are slower and less even than real ones.

## The table: 3,000,000 online

Eleven rounds of about 2,950 rows, led from site b. Times are milliseconds after the scheduled close, in the median round and (the worst one).

**A round took 537 ms against a limit of 112 ms.** The limit counts only distance: a round trip to the farthest gateway for the last rows (55), one to a majority (30),
and the way back to the farthest gateway (27). It counts no computation, which the leader could in principle do before the close for all but the last rows.

| Phase | Done by | Half | 90% | Last | Up to 90%: wall = computing + waiting for a core + blocked | Blocked on | Why the last was last |
|---|---|---|---|---|---|---|---|
| Rows received by the leader | 25 workers | 42 (47) | 71 (102) | 76 (103) | 33 = 11 + 2 + 20 | The round trip | Distance: site c |
| Round computed | The leader | 281 (382) | | | 212 = 178 + 12 + 23 | Not identified | One core does it; 130 of it is the step |
| Entry committed | The leader | 337 (463) | | | 54 = 11 + 4 + 39 | A majority's round trip and disks | |
| Archive written | 5 replicas | 362 (493) | 397 (506) | 397 (506) | 6 = 3 + 1 + 3 | Disk | Distance: site c in 7 rounds. In the other 4, a machine with 2.1 cores of steal |
| Entry applied | 25 workers | 368 (500) | 414 (518) | 433 (548) | 5 = 4 + 1 + 0 | | The same two machines: the last one waited 7 for a core |
| Last acknowledgement sent | 25 workers | 386 (524) | 508 (604) | 537 (651) | 24 = 19 + 3 + 2 | | A slower machine, not more work: 150 rows took 75, against 24 for 153 |

The long tail is 29 ms, or 5%. The time from half to 90% is longer, 122 ms, because two slow machines of five hold 40% of the workers.

| Single requests and commands | Limit, and how it is counted | Typical | Slowest 1% |
|---|---|---|---|
| A fetch, without the device's link | 30 to 55 ms: a round trip to a majority | 122 ms | 266 ms, and 437 in the worst 10 s |
| Gateways' cores for 22,500 requests a second | 0.16: 137,000 a second and core, for the system calls and the cipher | 7.3 | |
| Enrolment of 10,000,000 | 45 s: 1,500 entries in sequence, with 30 ms each | 792 s, with 67% of the cores idle | |

| The five machines' 40 cores | Computing | Kernel, mostly sending and receiving | Waiting for the disk | Taken by the host | Idle, waiting for requests |
|---|---|---|---|---|---|
| Share | 23% | 15% | 3% | 18% | 41% |

Of a machine's 3.0 busy cores, the gateways had 1.46, etcd 0.51, the admin process 0.17, the learner 0.17, and the tunnels and the rest 0.38.

## Beyond the target

| Online | Rounds that committed | Rows | Requests a second | Gateways' cores a replica | Last acknowledgement | Fetch: median, p99 |
|---|---|---|---|---|---|---|
| 3,000,000 | All 31 from the first version to the key's replacement | 2,950 | 22,500 | 1.46 | 537 ms | 122, 266 ms |
| Doubled in 150 s | All | 5,850 | 42,300 | 1.64 | 791 ms | 141, 342 ms |
| 9,000,000, 6 minutes later | All | 8,800 | 67,000 | 1.65 | 1,000 ms | 131, 288 ms |
| 9,000,000, the leader's site without power, and a stop | All 13 | 8,650 | 155,000, with retries | 2.44 on three | 1,392 ms | 247, 845 ms |

That stop's command took 1.8 s. It reached 96.7% of 6,570,000 honest devices within 300 s, and 99.9% within that plus their round trip. `rollout show` took 2.9 to 6.1 s meanwhile.
No generated device got a wrong reply in 170,000,000 requests, and the real agents' histories have no violation. A replica used at most 5.1 GB of memory and 4.7 GB of disk.

I expected the gateways to saturate at three times the load. Their CPU time rose by 13%, because nearly all of it was a fixed cost for each batch, and the batches only grew.
So the benchmark's 30 µs a request says little about a cluster at its normal load, where a request cost 320 µs.

### The hard cases

- **A key replacement with 3,000,000 online** took 384 s of preparation, although the leader lost power 43 s into it. Rounds committed throughout that. After the switch, one round was late and **9 paused**.
  Half of the devices were served under the new key after 263 s, 90% after 379 s, and 95% after 604 s. The limit is the 200 s between polls, and three round trips.
  The generator was up to 25 s late, and the replicas had 2 to 4 idle cores, so these times and the pauses are upper bounds. The rest presumably have links of minutes, or had left. The replica that had been down served after 14 s.
- **A restart under three times the load.** One of the two returning replicas served after 15 s. The other served after 21 s, and then alternated between serving and refusing for 31 s, a minute later.
  Its `/readyz` did not answer 200 to any probe for 162 s. Its host took 3.9 of its 8 cores. At the same time it verified its archive, which takes a core for minutes, and sent 142 MB a second over all interfaces, against the others' 70.
  I infer that its peers were reading its whole device table again. The other four served meanwhile.
- **The worst round's missed slots** were 2.1% to 2.5% in three shards, and 33% in one that had the key replacement. Two shards report 100% for one round, which I did not identify.

## What was done about it, and what stands in the way

| Finding | Kind | Change | Own gain |
|---|---|---|---|
| A batch's fixed cost | Busy | A worker reads and admits once for each confirmation ([steady-rate.md](steady-rate.md)) | 297 to 151 µs a request, on one machine |
| The leader's computation is 40% of a round, and acknowledgements 20% | Busy | Fewer passes over the rows, and one sort for the quantiles | 10% and 26% of those phases, on one machine |

The full size was not run again after these changes. Twice the limit would be 224 ms, and three things stand in the way:

- **The step runs on one core after the close:** 178 ms of CPU time, which grows by 33 ms for each 1,000 rows. Its filter needs medians of all rows, so it cannot finish before the last one arrives.
- **Each of 25 workers confirms the head by itself,** through etcd. That is etcd's 0.5 cores, and a fetch waits for the next confirmation to begin. One confirmation for a replica would allow a shorter interval.
  It changes the path on which `latest_version` rests, and was not attempted. Aligning the workers' intervals saved 8% of etcd's time.
- **An enrolment commits one entry of 6,656 devices at a time,** in 0.5 s across these sites. Each entry names its parent's hash, so a pipeline needs a new kind of append.

## The question for the audit's machines

One machine cannot lose unsynced writes, and its 32 cores cannot run five clusters of 3,000 agents at the load that recorded-30 asks for.
Does the final code keep every promise through power losses, old and empty disks and the loss of a site, and does a live cluster keep its gain under attack at that load, also with a wrong simulator?
Each of the five runs needs three replicas and a machine for its agents. [release-audit-0.8.0.md](release-audit-0.8.0.md) has the answer.

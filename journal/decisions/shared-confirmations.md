# One confirmation for a replica's workers, and overlapping ones far from etcd's leader

## Problem

At the full size, a replica's gateways and etcd used 1.78 cores for 4,440 requests a second, against a goal of 0.6. A fetch's p99 was 251 ms, against 110.
Each of 25 workers confirmed the head through its own Raft proposal, one at a time. With etcd's leader at site b, a proposal takes 30 ms from b,
60 from a and 85 from c. A request that just missed one waited for two.

## Design

- **Sharing.** The first worker proposes for all. The supervisor gives it a socket pair to each other worker. Workers start their batches at multiples of the interval,
  and the proposer waits up to 4 ms for all of them. A worker that comes later gets another proposal.
- **No dependence on the proposer.** A worker that has no result after 0.1 s and two round trips proposes for itself, until the proposer answers again.
  Only its own proposal makes it refuse requests.
- **Overlap.** A batch starts while up to seven others wait, unless one is older than two round trips, the worker refuses requests, or it is starved.
  The round trip is the shortest of the last 32 confirmations.
- **The interval** is 60 ms up to a round trip of 40 ms, 30 ms up to 70, and 20 ms up to 150. A cluster at one site keeps 60 ms, and a single worker sends no message.
- **Fewer wake-ups.** Up to 128 KB of datagrams stay in the socket until the next batch, and the admission task sleeps meanwhile.

## Why no reply is stale

A reply may use only a confirmation that began after its request arrived. Each of these steps causes the next, so their order needs no clock:

1. The worker reads the request and fixes its batch.
2. It issues the batch's ticket, which has the process's random 128-bit ID and the next number.
3. A proposer takes that ticket, or a later one of the same process, out of its collector. The proposer may be the worker itself.
4. The proposer sends its transaction. It goes through Raft as before, so the head that it reads covers every entry that was committed before step 3.
5. The result has that head and the ticket from step 3. The worker applies it only to tickets with its own ID and at most that number.
6. The worker answers once its archive has reached that head.

So an entry that was committed before the request arrived is in the archive at step 6. A pause between any two steps only makes the reply later.
A lost message ends in the worker's own proposal. A late or repeated result covers no newer ticket, and one for a restarted worker's predecessor has another ID.
The proposer checks the supervisor's gate before and after its transaction, and all workers of a replica have the same gate and member.
Stops and leases are decided at step 6, with the same code as before.

| Check | Result |
|---|---|
| `test_model_schedules.py`: the real ticket classes under lost, late and repeated messages, restarts and every other fault of the model | No violation |
| The same with a result that covers later tickets, or with one ID for all runs | The checker reports `latest_version` for both. With random delays alone it rarely did, so the model also delivers old results just after a request |
| `test_confirmer.py`: real socket pairs, a paused proposer, restarts, and an entry before each call | Passes |
| `test_live_faults.py`: two workers, with and without 40 ms between replicas. SIGSTOP of each process, of the proposer between its transaction and its results, partitions, and SIGKILL of the proposer | No violation in nine runs of 12 faults |

## Result

`python -m experiments.gateway_steady_load 600 6 --sites abc --workers 3`, on four cores of a machine with a load near 90, with the disks in memory. Three replicas have the same
round trips to a majority as the five of the full size. The variants alternated, and each cell has one figure for each run. The latencies are those of polls, which wait as fetches do.

| | Before | Sharing and overlap, always every 60 ms | With the shorter intervals (chosen) |
|---|---|---|---|
| Median, ms | 97; 95; 102 | 96; 100 | 88; 88; 96 |
| p99, ms | 185; 183; 190 | 151; 155 | 113; 115; 330 |
| p99 at site c, ms | 200; 210; 198 | 153; 158 | 115; 130; 362 |
| Cores of a replica's gateways | 0.23; 0.16; 0.26 | 0.16; 0.22 | 0.28; 0.26; 0.35 |
| Of its etcd | 0.18; 0.13; 0.18 | 0.10; 0.13 | 0.15; 0.14; 0.17 |

The run with 330 ms was slow at all three sites, and its cause was not isolated. The machine's other load changes the CPU times by as much as the variants do.
**The two goals conflict.** The shorter intervals take 40 ms off the p99, and cost more CPU time than sharing saves: about 17% over the old total, in the mean. They were chosen because
devices wait for the p99, and the replicas are half idle. `_INTERVAL_DIVISORS = {}` gives the middle column.

Three replicas with one worker each, at 10 requests a second and one site, got no slower: a median of 16, 9 and 9 ms against 22, 31 and 12, and 0.16 to 0.18 cores against 0.17 to 0.19.

**A failed measurement.** Three pairs of runs with 25 workers had medians of up to 0.9 s with either version. The relay between the sites used `sched`, which sleeps after each event,
and packets queued in it. The relay was then rewritten, and that size was not run again with it.

## Options that were not taken

| Option | Why not |
|---|---|
| A linearizable read | It can be stale after a pause ([commit-log.md](commit-log.md)), and from a follower it has the same hops |
| Ask a majority of the replicas directly, which is the limit of 55 ms | A follower must report the last entry that it has stored, and etcd reports only the committed one. Writers would have to announce each append to a majority first, in a second protocol beside Raft |
| Publish each confirmation's start time in shared memory | It makes safety depend on a clock, and the workers still need a wake-up |
| A process that only confirms | Another interpreter and another failure to handle. The first worker's extra work is that of its own confirmation before |
| Named sockets or pipes in the data directory | A socket's path has at most 107 bytes, and tools that copy the directory fail on both |
| Align the listener's and the archive's polls with the batches, to share wake-ups | Built and dropped. In the same cluster, the other worker took 108 against 118 µs in one run, and 135 against 135 in the next |

**Wrong guess:** that the confirmation was most of a worker's fixed cost. It was a fifth: in one cluster with one replica of each version, the worker that no longer
proposes went from 149 to 118 µs a request, and from 169 to 135. The proposer stayed at 146 against 150, and 181 against 169.

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| 0.6 cores: **missed** | Each of five workers pays a batch's fixed cost, for about 54 requests | A batch takes 4.7 ms, of which 11% is in the kernel and 2% in the native library. The interpreter and NumPy have 68%, and no function of the gateway has over 6% by itself. It is several times the cost in a burst, probably because the caches are cold after each sleep |
| | Fewer workers at a steady load would divide it | In the runs with 25 workers, a replica's gateways took 0.44 to 0.50 cores, and 0.22 to 0.25 with two workers for the same load. But storms decide the worker count. Steering datagrams to fewer workers with BPF would move sessions, and let one paused worker silence its replica. Not built |
| 110 ms: **narrowly missed** | A proposal from site c takes 85 ms, and the interval 20 | 115 to 130 ms there, without a disk's syncs. With etcd's leader at site a, the proposal alone would take 110 ms |

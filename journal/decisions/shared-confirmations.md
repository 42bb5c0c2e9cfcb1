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
| `test_model_schedules.py`: the real ticket classes under lost, late and repeated messages, restarts and every other fault of the model | No violation in 340 schedules |
| The same with a result that covers later tickets, or with one ID for all runs | The checker reports `latest_version` for both. With random delays alone it rarely did, so the model also delivers old results just after a request |
| `test_confirmer.py`: real socket pairs, a paused proposer, restarts, and an entry before each call | Passes |
| `test_live_faults.py`: two workers, with and without 40 ms between replicas. SIGSTOP of each process, of the proposer between its transaction and its results, partitions, and SIGKILL of the proposer | LIVE |

## Result

RESULT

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

OBSTACLES

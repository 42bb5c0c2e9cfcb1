# A worker reads and admits its requests once for each confirmation

## Problem

`bench gateway` showed 30 µs a request. On five machines with 3,000,000 devices online, a request took 300 µs: 1.4 cores of each replica for 4,600 a second.
The benchmark sends bursts of 4,000, but a real worker gets 900 a second. Its profile:

| Work | Times a second | Share |
|---|---|---|
| Reading the socket, about two datagrams each time | Up to 500 | 17% |
| Admitting, and separately admitting first contacts | 50 each | 29% |
| Polling the archive, because some submission always waits | 200 | 3% |
| The event loop and its timers, mostly for those wake-ups | | 30% |
| Answering | Up to 16 | 9% |

`experiments/gateway_steady_load.py` reproduces the figure on one machine.

**Wrong guess:** I first profiled the bursts, whose profile is flat, and found nothing to gain.

## Design

A request waits for the next confirmation anyway, so nothing is gained by admitting it sooner.

- The confirmation loop reads the socket, and admits known devices and first contacts as one batch. From 128 waiting requests on, or if no confirmation is scheduled, they are admitted as before.
- The listener only wakes an idle worker and keeps the socket from overflowing. Its pause follows the buffer's size: 20 ms with `rmem_max` at 4 MB, and 2 ms with Linux's default.
- The archive is polled every 5 ms only from 0.25 s before the close.

The cost: a cookie, or a refusal that needs no confirmation, can wait 60 ms instead of 20.

## Result

Three replicas of two workers on four cores of a machine with a load above 120, at 900 requests a second each. Old and new alternated. The three changes were not timed separately.

| | Before | After |
|---|---|---|
| A worker's µs a request | 286; 281; 300; 297 | 157; 146; 151; 161 |
| etcd's | 158; 166; 169; 173 | 163; 164; 173; 171 |
| Median latency of a poll, ms | 55; 77; 54; 55 | 52; 47; 46; 54 |
| p99, ms | 134; 202; 116; 120 | 171; 99; 86; 143 |

The p99 depends more on the machine's other load than on the change. It has not run on the five machines.
Offered 60,000 fetches a second, with both workers on one core, the old one served 20,300 and the new one 21,300.

## What stands in the way

| Limit | Measurement | Option |
|---|---|---|
| Each worker's confirmation is a Raft proposal | 9 ms of CPU time across three members, so etcd now costs as much as the workers. On one of the five machines, the disk was 30 to 70% busy with 4 MB/s of small writes | One confirmation for all workers of a replica would divide that by five, and pay for a shorter interval. It changes the path on which linearizability rests, and was not built |
| | Starting all workers' confirmations at multiples of the interval, so that etcd batches them: 157 against 171 µs, in one paired run | Dropped. `GOMAXPROCS=1` gave 304 against 363 µs at 300 a second ([cpu-starvation.md](cpu-starvation.md)) |
| A fetch waits for the next confirmation, and then for its round trip | Median 0.125 s with 30 to 80 ms between the sites | Overlapping confirmations, which multiply the proposals |
| The device table's checkpoint rewrites every page, since contacts are spread over all rows | A burst of 1 GB in 4 s on one replica, against 4 MB/s otherwise. The cause is inferred from its size, and its effect on etcd's syncs was not measured | A paced flush on its own thread, or a log of contacts with rarer checkpoints |
| A burst's request | 29% of its 30 to 40 µs is the cipher and the kernel's send path. No other function has over 6% | 50,000 requests a core second needs the lookups and the encoding in C, which would be a second copy of those decisions |
| A catch-up | Its 38 datagrams need about 125 µs of cipher, and about as much in the kernel | Smaller updates |
| Enrolment across sites | 12,600 a second with 70% of the cores idle: one entry of 6,656 devices is in flight | Several entries in flight, which the check for concurrent changes does not allow |
| A restart | The supervisor, the archiver and the readers start one after another, and each imports for 1.0 to 1.4 CPU seconds on this machine. `scipy.special` is a quarter of a worker's | Fork the children from one process that has imported the packages |

# Confirm the head every 0.06 s

## Problem

A fetch is answered only after a confirmation that started after its arrival, and a worker started one every 0.1 s. With 1,500,000 online and workers
that were 22% busy, the median fetch took 0.063 s and the p99 0.119 s, against a goal of 0.1 s. No amount of CPU could meet it.

## Options

| Option | Why not, or why |
|---|---|
| A linearizable read instead of a write | etcd can answer it with stale data after a pause ([commit-log.md](commit-log.md)) |
| One confirmation for all workers of a replica | Divides the writes by their number, but needs a channel between the workers. [Built later](shared-confirmations.md) |
| A shorter interval | Chosen: 0.06 s, which leaves 0.04 s for the confirmation, the batch and the network |

## Result

One run each, with 10,000,000 enrolled and 1,500,000 online on three replicas of three workers. The second also has the batched gateway, and most of its rounds paused, so the pair does not isolate the interval.

| Interval | Median | p99 | Cores of the three etcd members | Of the gateways |
|---|---|---|---|---|
| 0.1 s | 0.063 s | 0.119 s | 0.55 | 2.0 |
| 0.06 s | 0.047 s | 0.107 s | 0.68 | 2.5 |

Ten of its fifteen periods of 10 s had a p99 below 0.1 s, from 0.081 s up. The others had up to 0.147 s; their cause was not isolated. The goal is still narrowly missed.

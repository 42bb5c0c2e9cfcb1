# Pending submissions of a dead replica

## Problem

The design assumed that losing pending submissions costs only their agents some time. That was wrong. A replica
holds a third of a round, and its agents were told `pending`, so they do not send again before their slot. The
failover benchmark saw a round pause with "187 submitted, 189 required" after a kill, where normal rounds had 270
to 320 rows. The election took 1.3 s, and the version came a whole round late.

## Options

| Option | Why not, or why |
|---|---|
| Close the next round early after such a pause | Its agents have not submitted yet, while the bound grows with the open slots |
| Gateways forward each submission to a peer | Adds work to every request at every scale, and a protocol between gateways |
| Learners keep each gateway's last answer for the open round | Loses what was pending for later rounds, and a restarted gateway's empty answer replaces the copy |
| Learners copy everything pending, and keep it until it is decided | Chosen, and the only one built |

Each learner, standbys too, polls each gateway 20 times per round. At the close the leader adds the copies whose
agents have a slot, which it checks itself. `close_round` already drops duplicates and decided, revoked or stale
keys, so the mirror cannot affect safety. It is dropped when the block rotates, since a copy holds one block.

It is off above 1,000 slots per round. There the minimum is about 467 rows, and two replicas with 80% attendance
hold about 530, so the throughput path pays nothing.

## Results

| | Without | With |
|---|---|---|
| Rows in the round whose close a replica's SIGKILL or SIGSTOP hits, of 375 | 250, 250 | 375 in all four trials |
| `bench failover`, 20 trials | 3 trials a whole round late | Worst 1.56 s and 1.59 s, on two seeds |
| `bench failover --trial-count 8`, worst delay | 1.67 s | 1.38 s |

The eight-trial pair shows nothing: the pause needs a round that is already small, and none of those was.

Not covered: what arrived since the last poll, and what agents send to a replica that is already dead.

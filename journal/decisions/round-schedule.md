# Closing rounds on time, through failovers

## Problem

Agents submit just before their slot, so every process must agree on when a round closes, without trusting
wall clocks. After a leader dies or freezes, the next commit may be at most 3 s late. The election takes 1.2 s.

Only the chosen options were built. The others were rejected by the reasoning given.

## The clock

| Option | Why not, or why |
|---|---|
| Close at multiples of 30 s of Unix time | A clock jump closes many rounds or none |
| Close 30 s after observing the last entry | Each round gains the step and commit time: 0.2 s in 30 s, but 0.2 s in 0.5 s on a 60x clock |
| The entry carries the time left until the next close | Chosen. Followers add it to their monotonic clock when they see the entry. The leader keeps its own absolute time, so commit latency does not accumulate |

After a restart or a skipped entry the timestamp is used, clamped to one round. A late round shortens the next
one, because agents submitted on the old schedule. Once a whole round is missed, a new schedule starts: catch-up
rounds would be empty and would use up slots. A step that overruns its round is [an exception](ingest-limits.md).

## Waiting for gateways

A fixed timeout makes a frozen gateway delay every round, and always excludes one that is slower than the
timeout. Health probes would have to run on standbys too. Chosen: wait 0.4 s, or twice the gateway's last response
time up to 3 s, and 0.05 s for one that missed the last round. A late request keeps running, to measure that time.
A round that would pause without the late responses [waits for them](reconnection-storm.md#late-gateways).

## Preparing on standbys

Running `prepare_step` on every replica triples the learner's CPU, which a 2-core demo does not have. With the
full default learner, a new leader's unprepared step took 0.18 s against 0.03 to 0.05 s prepared. That is 0.15 s of
a 1.8 s allowance, so standbys prepare once at start-up, to be warm, and otherwise only the leader does.

Seconds from the scheduled close to the version in a surviving archive, with 375 random gradients. The fault hits
within 50 ms of the close, on the replica that also leads etcd. Three replicas shared four cores; two trials each.

| Fault | Seconds |
|---|---|
| None | 0.05, 0.11 |
| SIGKILL of the replica | 1.37, 1.29 |
| SIGSTOP of the learner | 1.44, 1.36 |
| SIGSTOP of the replica | 1.92, 1.85: the 0.4 s wait for its gateway is added |

## A learner that fails

Exiting is not enough to give way: a process that restarts within the takeover time renews its own heartbeat.
So a failed learner leaves the election for 2.4 s. If the submissions themselves cause the exception, every
replica fails in turn for ever. So a second failure on the same parent version commits a `step_failed` pause,
which is visible, and which discards those submissions once every agent has had a slot. The step runs on its own
thread; one that exceeds 30 s or a round, whichever is longer, ends the process.

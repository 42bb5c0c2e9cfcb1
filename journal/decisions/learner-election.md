# Electing the learner

**Problem.** When the replica that leads both etcd and learning dies, the next commit may be 3 s late, including a
learning step of up to 1 s. The election must therefore finish in well under 2 s, and must not change leaders on a
busy two-core machine. It has no safety role: appends are compare-and-swaps.

**Options.** Seconds from SIGKILL or SIGSTOP of that replica until another may lead. Three replicas on two shared
cores, etcd 3.4.16, election timeout 500 ms. Lease and heartbeat were timed in the same trials.

| Option | Trials | Median | Worst |
|---|---|---|---|
| etcd lease at the minimum TTL, 1 s | 40 | 2.4 | 2.93 |
| Heartbeat every 0.15 s, takeover after 1.2 s | 20 | 1.21 | 2.21 |
| The same, discounting a late heartbeat (chosen) | 20 | 1.21 | 1.30 |

A new etcd leader restarts every lease, so the two timeouts add up. The heartbeat's timer runs during etcd's election.

**The 2.21 s trial.** The plain heartbeat looked finished until one trial in 20 took a second longer. A heartbeat in
flight at the pause is committed by the next etcd leader, up to 1 s later, and restarts the candidates' timers. Each
heartbeat now carries the Raft term that its writer last saw, and one from an older term postpones the takeover by
only 0.3 s. To make the race likely, the heartbeat interval was cut to 4 ms: the worst of 12 pauses was 2.01 s without
the rule, and 1.25 s with it. One slow trial is a small sample, so the mechanism is the stronger evidence.

**Stability.** A whole three-replica cluster shared two cores with busy loops for 60 s. With 8 loops the learner never
changed. With 24 it changed once. etcd's leader did not change. The election has its own thread, so that a
learning step on the event loop cannot delay heartbeats.

**A leader that cannot commit.** A learner builds on its own archive. If its archiver is paused or its disk is full,
it would keep renewing and never commit. So a replica takes part only while its archive was current within 3 s.

## The hang at shutdown

One test run hung while leaving the election. The first fix guessed that a cancellation was lost, and made the archive
monitor test the stop flag too.

- 360 stops at random times, with a frozen archiver or etcd and an interpreter that was stalled for 0.4 s of every
  0.7 s, never hung. They froze the peer before the first request, so each request timed out in its TLS handshake.
- aiohttp enters its timer twice while it waits for a response's headers. If the timer and a cancellation fire in one
  iteration of the event loop, the inner context passes the cancellation on, and the outer one converts it into
  `TimeoutError`. The monitor took that for a slow archiver and continued. A process that gets no CPU time for a
  second makes the coincidence likely.
- With an open connection and one stall across the timeout, the old code hung in 3 of 3 runs.

So the guess was right, and the fix too narrow: the supervisor's loop is cancelled in the same way at SIGTERM. Requests
now use `asyncio.timeout`, and the extra test of the flag is gone. `tests/cluster/test_cancellation.py` failed 3 of 3
times before that change.

## The exact rules of 0.8.0

Safety rests on a compare-and-swap of the log's head, never on a lease or a clock. A standby learner starts to close a due round as soon as
the leader's heartbeat is 0.3 s late, and the first append wins. It has prepared the step, as the leader has, and pulls the pending submissions again.
For rounds of up to 5,000 submissions, it also has a copy of those on the dead replica, except for their last 0.5 s.

A leader that runs but cannot do its work gives way too: after 3 s if it cannot read new entries, after 20 s if it cannot commit one, and after 8 s
if a standby reaches more gateway workers, or if its steps fail and the standby's do not. That standby must be able to commit a write within 0.9 s.

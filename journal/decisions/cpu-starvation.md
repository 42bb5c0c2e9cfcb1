# Failover without enough CPU time

**Problem.** Two runs of `bench failover` on an overloaded machine had worst delays of 53 and 60 s, against 1.5 s on an
idle one. They kept no logs. Adding busy processes reproduced two separate causes.

## A starved fleet

The benchmark on four cores with six busy loops, and for part of the time a test suite, reported 90 s for its first
trial. The logs show another learner within 2 s of the kill, and every round committed on schedule. But the rounds were
pauses: the simulated agents had computed 3, 11, 30 and 48 gradients where 75, 133, 189 and 245 were required. A run
of seven pauses also occurred before any kill, and seven or eight rounds are 53 or 60 s. This matches the original
runs, in which late trials were late by whole rounds.

The cluster was right to pause, and the benchmark was wrong to present that as a failover time without comment. It now
reports each trial's pause reasons, and the delay of the rounds beside that of the versions. With five busy loops and
eight trials, the worst version was 15.2 s late and the worst round 1.99 s.

## Starved replicas

The new fault `load/cpu_starvation` starves only the replicas. One of its first four runs on five replicas committed one
round in 47 s, while the learner changed at least seven times. This was a defect: a congestion collapse.

A transaction was sent again every 0.2 s, because etcd loses what it forwarded to a dead leader. The first response
cancelled the other attempts, which closed their connections. So once a response took longer than 0.2 s, each transaction
cost several Raft proposals and several TLS handshakes, which made responses slower still.

`experiments/starved_cluster.py` counts the rounds, out of 20, that three replicas commit on one core beside 4, 8 or 12
busy loops. A replica then has a seventh to a fifteenth of the core. Each cell has four trials.

| Change | 4 loops | 8 loops | 12 loops |
|---|---|---|---|
| None | 0, 0, 0, 1 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| Let the other attempts finish | 0, 0, 1, 18 | 0, 0, 0, 2 | 0, 0, 0, 1 |
| Wait three recent response times between attempts | 0, 0, 2, 6 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| Both (chosen) | 1, 17, 19, 19 | 0, 9, 18, 19 | 0, 0, 2, 15 |
| Both, again beside the next three | 6, 14, 17, 20 | 10, 11, 15, 19 | 1, 1, 9, 19 |
| Both, and a longer wait for each unanswered attempt | 15, 19, 20, 20 | 2, 10, 12, 18 | 1, 7, 10, 20 |
| Both, and reads and status requests continue after their timeout | 19, 19, 20, 20 | 1, 16, 19, 20 | 6, 13, 13, 15 |
| All four | 17, 18, 19, 19 | 10, 14, 14, 15 | 2, 6, 8, 16 |

Neither of the first two changes works alone, probably because a cancelled attempt never reports its response time. The
interval uses the fastest of the last three responses, so the one slow response of a failover does not slow the next.
The last three variants are better on average, but by little more than the two runs of the chosen one differ, so they
were not kept. Letting reads continue is the one to measure again.

The collapse is rarer and not gone: under this much starvation some trials still commit almost nothing. The fault's own
time to a new version was too variable to show the gain (4 to 23 s in five or six runs of each of the first four variants).

## Polling loops starve the step

**Problem.** `load/cpu_starvation` on five replicas failed once in CI: no version within 60 s. With all 32 hyperthreads of the machine busy, every run failed.
The figures here are from that machine, with a load average of 120 to 150, so one of its cores does about half of an idle one's work.

**Cause.** Five replicas with 300 agents and 2 s rounds use 3.0 cores there: etcd 0.96, the gateways 0.80, the learners 0.63, and the others 0.62. Release 0.7.0 uses 2.7.
Nearly all of that is periodic work, whose cost does not depend on the requests. On one core, every loop is therefore always runnable, and the scheduler serves all alike.

- A preparation and its step need 0.8 s of CPU time, and the leader's step thread got 1% to 3% of the core.
- Heartbeats were always over 0.3 s late, so every standby computed the step too.
- The step then exceeded its timeout of 30 s. The learner committed a pause and exited, and its successor had to import its modules on the same core.
- A preparation of over 0.5 s started the simulator's child processes, which are new in 0.8.0. Their imports took another 6% of the core.
- A gateway waited for the core 96% of the time, so it rarely answered the test's probe within 0.5 s.

**Design.** `server/pacing.py` reads the main thread's run queue time once a second. A starved process multiplies its polling intervals by 20, and adds at most 2 s,
or 0.2 s where a request waits. It suspects the leader later, as in Lifeguard's local health multiplier for SWIM. As a standby it prepares no step, and as the leader it starts no child
and gives its step a second timeout. The leader's heartbeat keeps its interval, since the other replicas may not be starved.

| Code | Seconds until all four survivors serve a new version. The test allows 60 for each of its waits |
|---|---|
| Release 0.7.0 | 38 |
| Before | 72, 115, 120, 142, 266. The last two were ended unfinished |
| Intervals times 10, from a mean wait of 20 ms | 71, and over 70 |
| Times 20, also at admission, from 12 ms and until 5 ms; no child processes | 18, 23, 74 |
| From 10 ms, and until a core idles or 30 s pass without a long wait | 17, 20, 20, 23, 26, 28, 29, 39. The longest single wait was 21 s |
| After three consecutive samples, and with the gateway's admission at each confirmation | 18, 30, 33, 47 |
| From 6 ms (chosen) | 6, 8, 9, 10, 13, 15, 15, 15, 16, 16, 16, 28, 42. The longest single wait was 31 s |

The runs were not alternated, and the other load varied. The parts were not measured alone.

**What failed.**

- Ending the state once the waits are short. Polling less often shortens them, so processes left it after 5 s, and the congestion returned.
- Starting it after one sample. Six clusters that start on eight cores triggered it every minute, and their cores never idle. It now takes three consecutive samples.
- Three samples of 10 ms. A learner's threads exchange the GIL in short time slices, so it stayed at 7 to 9 ms for 20 s after the other processes had slowed down, and the standbys kept computing steps.
- The ratio of waiting to running time as the signal. It is 3 to 5 on four shared cores, and a thread that runs for 0.1 ms can have 30 beside one busy process. The mean wait per time slice is 1 to 4 ms there, and 15 to 40 ms when starved.

**Not adopted.** `GOMAXPROCS=1` cut etcd's CPU time from 0.54 to 0.37 cores, in one run each. It did not shorten the fault (20, 23 and 28 s against 20, 26 and 29), and would serialize the transfers of a large entry.
`GOMAXPROCS=2` and `GOGC=400` gained nothing. A higher priority for the step needs a privilege, and a lower one for the others would delay requests on every small machine.

**What limits it.** A new version now takes 5 to 15 s. The slow runs waited for one gateway, whose requests alone need 6% of the core. Beside etcd's leader it gets no more than that,
and then rarely answers within the probe's 0.5 s. Its profile has no periodic work left to remove.

[recorded-7](../bugs/rounds/recorded-7-cpu-starvation.md) stays open. On this machine, with the threshold of 10 ms, three replicas committed 9, 11, 11 and 15 of 20 rounds beside 12 busy loops, and 2, 3, 3 and 4 beside 24. The earlier code was not run beside them.

**Cost.** While a replica is starved, its requests wait up to 0.2 s longer, and its takeover from a dead leader up to 4 s longer. A stuck step is noticed after 60 s instead of 30.

**Test.** `tests/server/test_pacing.py`, and the fault itself, unchanged.

### What forcing that state found

A busy CI machine can start the state in any test, so the 298 tests with live clusters ran once with it forced on, nine at a time on eight cores of the same machine. Four failed: two on a late probe, one on a stop's count, and the walkthrough, whose fleet lacked CPU time.

- **A notification can precede its write.** The leader's log often had "the archive has not reached" twice in a row, which is one extended poll of the archiver. By reading, etcd notifies
  its watchers before it ends the transaction, so a preempted etcd serves the archiver's read from the previous revision. Without pacing, such an entry was 0.25 s late and nothing logged it.
  A notification without a new entry is now followed by reads after 0.02 s, 0.04 s and so on. None of the next 464 rounds had the warning.
- **One late probe decided a replica's state.** `cluster status`, `cluster up` and the checks of `cluster add` gave each process 0.5 s, including a TLS handshake. A host that accepts
  connections now gets 1.5 s. The cost is that a status takes that long while a process is stopped by a signal.
- **An idle gateway read the archive once a second,** longer than the count of a stop waits for it. That interval now has the bound of the request path, and the count waits 0.6 s instead of 0.3.

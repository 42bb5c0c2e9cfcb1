# Failover after a silent failure

**Problem.** A machine that loses power sends no reset and no ICMP error. With 0.4.0 on separate machines, a version was then up to 1.9 s late, or 2.96 s with
80 ms between replicas, and at 150,000 online the fetch p99 with retries was 7.6 s. The goals were 1.5 s, 2.5 s and 1 s.

## The next version

Three waits added up: 1.2 s for the takeover, 0.4 s for the dead replica's gateways, and a step without its preparation. The floor is the
work that dies with the leader, about 0.4 s, plus etcd's election, 0.5 to 1 s.

| Option | Verdict |
|---|---|
| A shorter takeover | Not built. Leadership would change on a busy machine, and the step would still follow the election |
| Every standby pulls and steps in every round | Not built. Three times the pulls and steps, for no gain over the next row while a step is shorter than etcd's election |
| A standby closes a due round once the heartbeat is 0.3 s late (chosen) | Safety never depended on the election. A false suspicion costs one duplicate step |

Such a standby waits only 0.1 s for the suspected replica's gateways, and standbys prepare steps for up to a tenth of their time. The three changes
were measured only together.

`experiments/freeze_leader.py` freezes the replica that leads both etcd and the learners, between 0.2 s before a close and the end of a normal commit.
There were three virtual machines with 2 cores each, and 3,000 agents on a fourth at four times real time. About one freeze in five came just after the commit.

| Round trip | etcd | Trials | Worst delays, s | Paused rounds |
|---|---|---|---|---|
| 3 ms | 3.5.30 | 30 | 1.27, 1.11 | 0 |
| 80 ms | 3.5.30 | 30 | **3.08, 3.07**, 1.49 | 2 |
| 3 ms, with the fixes below | 3.4.16 | 17 | 1.35, 1.16 | 0 |
| 80 ms, with the fixes below | 3.4.16 | 30 | 2.21, 2.03, 1.97 | 0 |

**The two pauses** had about 55% and 70% of the usual rows, shortly after a replica had thawed. Reading the code found two causes. The mirror sleeps for
20 times a response's duration, so one response that spanned a freeze stopped it for up to a minute. And a learner remembered unresponsive
gateways from its previous term. Between the runs, rounds also began to wait for missing rows, so the second run does not isolate these fixes.

**The two misses** were etcd's: both standbys had their entries ready within 1.2 s, and no member had a quorum for 2.7 s. The probable cause is repeated
split votes, which become likely when the round trip is a sixth of the election timeout. Nothing in the second run addresses that, so its
better tail is chance. Different timeouts per replica would roughly halve the collisions, by calculation. But a member refuses to vote until its own
timeout has passed, so every election would take the longest one, and the 1.5 s goal would be lost. It was not built.

## Fetches

A fifth of the agents use the dead replica, so the p99 is their timeout. At this size an agent fetches every 24 minutes, and its only round-trip
samples come from the storm in which it connected, so that timeout was several seconds.

| Option | Verdict |
|---|---|
| Announce dead replicas in replies | The agents that need the news get no replies |
| Send every fetch to two replicas | Doubles most of the traffic |
| A timeout of 0.5 s | Every etcd election would count as a failure and start the backoff |
| Repeat a scheduled fetch at the next replica after 0.5 s, and stay with the first to answer (chosen) | The copy replaces the later retry |

An agent hedges if one of its last four samples was under 0.35 s, or once if it has only its first samples and they are under 15 s. Fetches outside the
schedule are never hedged, because they arrive in storms.

`bench scale --directory`, with five 8-core replicas and one machine for all agents. The replica that led both etcd and the learners was frozen for good.

| Code, in the order of the runs | Fetch p99 with retries | Fetches before the storm: served, unanswered | Requests in the whole run | Its bytes per online hour |
|---|---|---|---|---|
| With the hedge | 0.61 s | 21,400, 2,100 | 562,000 | 15,700 |
| 0.4.0 | 6.2 s | 19,000, 1,500 | 567,000 | 21,900 |
| With the hedge, and a version 0 that is not zero | 0.63 s | 21,300, 1,800 | 718,000 | 32,700 |

The three differ in much more than the hedge, so this is no clean measure of its traffic. A hedge is wasted only if the first fetch is served after more
than 0.5 s, and the p99 of served fetches was 0.16 s, so it adds under 1%. The other 12% more fetches probably come from the new windows and planner.
The third run's 156,000 further requests match one more exchange for each of the first 150,000 agents, whose version 0 no longer fits a reply without a cookie.
Neither explanation was tested alone.

## Slow disks

All three disks were capped at once, under the 3,000 agents above.

| Operations a second | `disk_sync_seconds` | Requests | Refused |
|---|---|---|---|
| 300 | 0.001 | 9,300 | 0 |
| 100 | 0.09 | 10,200 | 0 |
| 40 | 0.20 | 6,100 | 11% |

Versions kept their pace in all three. The stated limit is 50 ms, so that the warning comes before the first refusal. The supervisor syncs a page of its own: etcd's histogram
would need a parser and a window, and shows nothing while a sync hangs or etcd is stopped.

## The cost in speed

Validation takes 6 ms of CPU time for 3,000 rows and 91 ms for 28,000. On the two steadiest of four 8-core virtual machines, `bench round` had a p99 of
0.71, 0.78, 0.86 and 0.91 s with suspicion and standby preparation, and 0.71, 0.77 and 1.02 s without. The other two machines ranged from 0.9 to 5.7 s either way.

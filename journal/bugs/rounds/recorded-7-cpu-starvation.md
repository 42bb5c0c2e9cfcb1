# recorded-7: congestion collapse under CPU starvation (open)

**Found by.** The project's earlier work.

**How it showed.** `experiments/starved_cluster.py` counts committed rounds out of 20, beside 4, 8, 12, 4, 8 and 12 busy loops on
one core. 0.6.0 had 9, 1, 0, 0, 13 and 13 on etcd 3.4.16, and 19, 12, 10, 18, 15 and 11 on etcd 3.5. The machine's other cores
were overloaded.

**Cause.** See [the first investigation](../../decisions/cpu-starvation.md). In addition, the supervisor took a starved etcd for a hung or
partitioned one: 4 restarts in that run on 3.4.16, and 8 once a hung etcd was restarted without a quorum too (17, 15, 6, 14, 15
and 1 rounds).

**Fix.** Partial. etcd's three watchdogs no longer count the time in which it waits for a CPU. Two runs on 3.4.16 then had no
restart, and 10, 1, 15, 18, 15, 13 and 19, 14, 10, 17, 16, 12 rounds. So one trial of twelve still collapsed. On etcd 3.5, twelve
trials before this change had 13 to 19.

**Test.** `test_etcd_is_not_restarted_for_the_time_that_it_waited_for_a_cpu` in `tests/server/test_heartbeat.py`, and an expected
failure in `tests/known_issues/test_availability.py`.

**Cost.** On a starved machine, an etcd that spins is restarted later.

**Attempts and alternatives.** Letting reads and status requests continue after their timeout, which the first investigation
suggested, gave 9 to 18 rounds (mean 14.3) against 13 to 19 (mean 15.9) in twelve simultaneous trials each on etcd 3.5. It was not
kept, and not measured on 3.4.16.

## The retries of proposals

**Cause.** Counting TCP connections exposed the main feedback. Two idle clusters together opened 160 in 40 s, and two starved ones 1,400 to 8,400. A proposal was repeated every
0.2 s, and that interval grew only after three slow responses. Each concurrent attempt needed its own TLS handshake.

**Fix.** Partial. An unanswered proposal is repeated only if the member's status shows no leader or a new term, or fails. One status request at a time paces the attempts.

| Code | etcd | Rounds of 20 beside 12 busy loops | Connections | Rounds beside 24 |
|---|---|---|---|---|
| Before | 3.4.16 | 1, 0 | 1,977 and 8,022 for both clusters | 0, 0 |
| Before | 3.5.30 | 12, 14 | | 2, 0 |
| Fixed | 3.4.16 | 15, 15, 4, 9, 2, 15, 4, 14, 14, 14 | 102 to 308 | 3, 3 |
| Fixed | 3.5.30 | 12, 14, 13 | 113 to 131 | 2 |
| Fixed, and reads continue after their timeout | 3.4.16 | 16, 13, 7, 13, 9, 14, 14, 14 | 95 to 317 | 2, 5 |

The first two trials suggested that the collapse was gone, which was wrong. The last row also has trials under half, so that change was again not kept. Its worst
trials are better, but eight are too few to tell.

**What stays open.** The idle cluster uses 23 s of CPU time in 40 s, and beside 12 loops it gets 8 s. In the bad trial whose log was read, etcd 3.4.16 took over 2 s even
for its status, which exceeds the fixed timeouts of appends and confirmations. Beside 24 loops, the connection watchdog still restarted an etcd in some trials.

**Test.** `test_unanswered_proposal_is_repeated_only_after_a_loss_of_the_leader` in `tests/storage/test_etcd_retries.py`. A campaign of seven network faults and
pauses had no violation. The delay of a failover was not measured again.

**Cost.** A proposal that is lost without a change of leader, as in a reset connection, now waits for its caller's timeout.

## Queries that outlast their timeout

**Fix.** Partial. Since [load-3](../replicas/load-3-slow-etcd-leader.md), etcd's reads and, unlike in the earlier attempts, the requests for reports and statuses between the other processes
continue for 5 s after their timeout. The table includes that fix's changes of the watchdogs.

| etcd | Busy loops | Rounds of 20, before | After |
|---|---|---|---|
| The default one | 12 | 16, 15 | 14, 16 |
| The default one | 24 | 1, 0, 1 | 8, 10, 8 |
| 3.5, without the changes of the watchdogs | 24 | 11 | 12, 8, 9, 10, 12 |

The runs were not alternated. None of the ten trials collapsed, but beside 24 loops half of them commit under half of their rounds, so the expected failure stays.
By reading, one limit is that these empty rounds wait 1.6 s for rows, counted from the end of the previous slow commit.

**Test.** `tests/storage/test_late_responses.py`.

## Two failed attempts: the wait for rows, and the append's timeout

**Measurement.** Beside 24 loops, three replicas with etcd 3.5 get 4.6 s of CPU time in 40 s: etcd 1.6, the learners 0.7, the archivers 0.7, the supervisors 0.7, the admin processes 0.5 and the gateways 0.4.
That is their scheduler's share, and it is nearly the same in trials of 7 and of 11 rounds. A round's pull takes under 0.9 s, and its commit ends 3 to 20 s after its due time.
The bad trials log appends with unknown outcomes, and an archive that is late.

| Code | Rounds of 20 beside 12 loops | Beside 24 | Trials under half |
|---|---|---|---|
| Current | 16 | 11, 8, 7, 10, 9, 11, 10, 4, 7, 4, 8 | 7 of 11 |
| No wait for rows | 19 | 6, 8 | 2 of 2 |
| A starved learner's append times out after 8 s instead of 2 s | Not run | 12, 11, 9, 9, 8, 11, 8, 8, 12, 8, 10 | 6 of 11 |

The last eight trials of the first and third rows ran at the same time, and swapped cores after four. The wait for rows limits the rounds beside 12 loops, but the guess that it does so beside 24 was wrong.
The longer timeout raised the mean from 8.1 to 9.6 and the worst trial from 4 to 8. It was not kept: half of the trials still fail, and it delays the retry of a lost proposal by 6 s.
The CPU time is spread over all six processes, so no change to one of them is likely to suffice.

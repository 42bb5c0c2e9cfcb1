# recorded-7: congestion collapse under CPU starvation (open)

**Found by.** The project's earlier work.

**How it showed.** `experiments/starved_cluster.py` counts committed rounds out of 20, beside 4, 8, 12, 4, 8 and 12 busy loops on
one core. 0.6.0 had 9, 1, 0, 0, 13 and 13 on etcd 3.4.16, and 19, 12, 10, 18, 15 and 11 on etcd 3.5. The machine's other cores
were overloaded.

**Cause.** See [the first investigation](cpu-starvation.md). In addition, the supervisor took a starved etcd for a hung or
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

# CI runs its suites concurrently, each on cores of its own

## Problem

`.ci/run` took 35 minutes: five suites in turn, with at most six workers on 32 cores. The goal is 15.

## Design

Each pytest worker that starts clusters gets a private network namespace, so fixed ports do not collide. Four groups run at once on
disjoint cores: the campaigns on 12, recovery on 8, the cluster tests on etcd 3.5 on 6, and the unit tests on 6. The campaigns'
fleets run faster than real time, so they keep four cores for each worker, although they use only 40% of them.

| Run, one each | Whole | Campaigns | Recovery | etcd 3.5 | Unit |
|---|---|---|---|---|---|
| Before the new features | 1,013 s | 758 | 988 | 953 | 916, with the short suites |
| With the repository and the stop counts | 916 s | 694 | 904 | 899 | 750, with the short suites |
| With membership, retention and the poll; short suites after the campaigns | 1,033 s | 759 | 922 | 1,022 | 658 |
| With keys, roles and the batched gateway | 1,357 s | 757 | 1,341 | 1,033 | 1,087 |

The model schedules then took 1,990 s of the recovery suite's six workers, so they now follow the campaigns on those 12 cores. The next run took 1,095 s: 1,092 for that group, 1,051 for recovery, 987 for etcd 3.5 and 950 for the unit tests.

The last three runs had failing tests, some of which waited for timeouts.

## Two phases

Three runs in a row then failed, each on one test with a timeout. The 32 cores are hyperthreads, so a group's own cores did not isolate it:
the unit tests and the model schedules saturate their siblings. The cluster suites now run first, on 12, 10 and 10 cores with two or more for each worker,
and the others follow on all 32. This gives up the goal of 15 minutes for a lower density.

One run with 1.6 cores for each cluster worker passed in 25 minutes: 972 s for the campaigns, 1,106 s for each cluster suite, and then 401 s for the unit tests.
I had expected the cluster suites to leave half of their cores idle. They used 78%, or 8,600 CPU seconds each, so they now have five workers instead of six.

The walkthrough moved to the campaigns. Its fleet runs at twelve times real time, and with nine workers on eight cores it produced three versions and named no adversary.

## The load faults run alone

`load/flood` once failed on a saturated machine, with 113 applied gradients a round before the flood and 56 during it. That run's logs are lost, and five floods on three saturated cores all passed.

- **The rate also measures the fleet's share of the CPU.** One process computes the gradients of all 300 agents, and needs 0.5 s or more of each round of 2 s. During those floods it ran or waited for a core over 85% of the time.
  If it falls below the required rows, rounds pause and apply nothing. With a flood of one request a second, and the fleet beside six busy loops, the fault failed in the same way: 101 to 26.
  Three campaigns shared 12 cores, and each restart of their replicas saturates those.
- **`load/cpu_starvation` draws its core from the seed,** which is the same for three and five replicas. By reading, the two tests could confine eight replicas and four busy loops to one core. The fault has taken up to 42 s of its 60 with five and two.

`make load-test` now runs these two tests one at a time, after the campaigns and on their cores. Their limits, workload and seed are unchanged. They can still fail on a machine that other work saturates.
Giving the fleet a higher priority needs a privilege, and repeating a measurement that a busy machine spoiled would also hide real failures.

The same review found that a probe took the first datagram on its socket for its answer, even a late reply of another replica to an earlier probe. That could fail `expect_refusals`, or pass `wait_for_new_version`.
It now compares the nonce (`tests/faults/test_probes.py`).

## What limits it

The two cluster groups are CPU-bound: a cluster starts 18 Python processes, and 260 tests run twice, once for each etcd.
One etcd for everything would remove 4,300 CPU seconds, but conda-forge has only 3.4.16, and `make test` must not need root or apt.
Sharing the campaigns' idle cores was not tried, because a starved campaign fails for reasons that are not the product's.

## Wrong guesses

Tests that pass on a developer's `PATH` can fail in CI: two fixtures that etcd 3.5 wrote cannot open in 3.4, so only the suite on 3.5 runs them.
`test_lost_decision_is_not_answered_as_unknown_and_is_repaired` required a refusal, and once got a reply, whose outcome the log did not show.
I guessed at a repair that ended first, and let the test accept the committed outcome once the repair had begun. That was wrong, and it failed again.
The gateway caches 128 manifests, so it had answered correctly from memory, and the test passed only when the repair won the race. A probe showed that in 18 s.
The test now keeps that manifest out of the cache, and also runs with the gateway as the first reader.

## Races in the injector

Both were found by reading, and `tests/faults/test_injector.py` shows them.

- `stop_at_stage` arms every learner, and a standby closes the round as soon as it suspects the stopped leader. A second learner could thus stop too, and stay stopped until its supervisor killed it. The injector now resumes it.
- `pause_replicas` waited 60 s for a process that had exited just before, since a paused supervisor leaves it a zombie. It also paused nothing if the process was being restarted.

Not changed: `disk/bare_majority_snapshot` relies on the peers observing the disk's progress, twice a second, within two versions. `disk/corrupt_*` may hit unused bytes, and then passes.

# observed-1 to observed-5: child processes, leaders and forks

Found by model testers, shortly before the release of 0.9.0. They left no scripts. Each test below failed without its fix.

## observed-1: a paused simulator child stopped training for 30 s

**Cause.** Since 1d13ec07, the step waited for the child, whose own timeout was 600 s.

**Fix.** A child's timeout is 2 s plus three times the elapsed time of the longest call in the learner's own process. All unfinished calls then run in that process, and new children start.
A timeout that was too short corrects itself, because the repeated call is measured.
The first fix (32b38fa6) measured CPU time. A model tester found that a simulator that waits for another process then timed out with every new pool, which `test_call_that_waits_without_cpu_time_does_not_time_out` shows.

**Cost.** Children that are over three times as slow as their parent are restarted. A job whose single calls take over 7 s can still reach the step's timeout, and so can a learner that was paused that long during a local call, until it loads its job again.

**Test.** `test_calls_of_a_stopped_or_hung_child_run_locally` in `tests/server/test_simulator_pool.py`.

## observed-2: the central learner took over again after 8 s instead of 10 rounds

**Cause.** Only a failed preparation or step, or a new process, restarted the count. A commit timeout or a stalled archiver did not.

**Fix.** The election itself measures for how long it has been an eligible standby. Any loss of the leadership or of eligibility restarts that period, whatever its cause.

**Test.** `test_standby_replaces_a_distant_leader_only_after_an_uninterrupted_period` in `tests/server/test_preemption.py`.

## observed-4: paused pool children outlived a supervisor's stop

**Cause.** Each user of the pool had to request the parent-death signal, and the bulk load did not. A child that was paused during its start had not requested it either.

**Fix.** The pool requests the signal for every child. Each child is also alone in a process group, which the parent's exit orphans, so that the kernel ends a stopped one.
A `preexec_fn` was rejected: it needs a full `fork` of a large process with threads.

**Test.** `test_stopped_children_exit_with_the_parent` in `tests/test_process_pool.py`.

## Open

| ID | Observation | Cause | Why it has no test |
|---|---|---|---|
| observed-3 | With bulk writers on two replicas, a round took 4.2 s | By the code, each enrolment took the index that the other yielded to the round. One that has a contender now waits for an overdue round for up to 3 s, which `test_enrolment_that_has_a_contender_leaves_an_overdue_round_its_full_priority` shows. The live case was not repeated | The duration depends on the hardware |

observed-5 [is fixed](../restores/observed-5-fork-omits-the-successor.md).

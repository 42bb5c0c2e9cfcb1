# observed-1 to observed-5: open observations of child processes, leaders and forks

Found by model testers, shortly before the release of 0.9.0. No fix was attempted, and none was reproduced again for this record.

| ID | Observation | Cause | Why it has no test |
|---|---|---|---|
| observed-1 | A paused simulator child stops training until the step's timeout of 30 s. It is new since 1d13ec07 | The step waits for the child, whose own timeout is 600 s | It needs a live learner with simulator children, for over 30 s |
| observed-2 | After a commit timeout or a stalled archiver, the central learner can take over again after 8 s instead of 10 rounds | Only a failed preparation or step, or a new process, restarts the count in `may_relocate_from`. Otherwise only `PREEMPTION_SECONDS` applies | It comes from reading the code, and no run has shown it |
| observed-3 | With bulk writers on two replicas, a round took 4.2 s | Not profiled | The duration depends on the hardware |
| observed-4 | Paused pool children outlive a supervisor's stop | Probably that a child exits when it reads the end of its socket, which a paused one cannot do | It needs a live replica with a process pool, and no such test was written |
| observed-5 | If the last object of a moved repository is damaged, `--fork` on that old URL omits the intact successor, with a warning. Restore from the new URL instead | The old repository's last object holds the new URL | A test is possible, but none was written |

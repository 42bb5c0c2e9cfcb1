# recorded-24: Small leftovers

Found by the project's earlier work ([release-audit.md](../../decisions/release-audit.md), [lease.md](../../decisions/lease.md)).

- **`fleetgrad fleet` showed a return of -12 for a cluster at -2.4.** It evaluated with the scenario's reward. It now takes the cluster's at its start, so a scenario can
  no longer evaluate a cluster with another reward. Test: tests/simulation/test_live_job.py
- **An hourly maximum below the mean.** Both are correct: the maximum counts bytes in an hour, and the mean is a rate, which a run of 20 minutes extrapolates. The manual now says so.
- **Overlapping exclusions.** Exclude the hospitals, allow the northern ones, exclude the north and allow it again: the northern hospitals stayed excluded.
  - Cause: the second exclusion deleted the exception that it shadowed. Also, the list of shares needs partial copies of exclusions, and a copy outlived its original.
  - Fix: a shadowed exception stays in the list, and each copy names its exclusion in `exclusion_labels`. Of 3,000 random sequences of 30 commands, 368 left a device
    wrongly excluded before the fix, and none after it. None let a device act wrongly. A stop of every device still ends all exceptions, because a restore uses it.
  - Test: `test_exception_to_an_exclusion_returns_when_an_overlapping_exclusion_ends` and `test_random_commands_follow_the_documented_rule`, which now allows no deviation,
    in tests/coordinator/test_rollout.py.
  - Cost: one more field in the log, which release 0.6.0 ignores. The longest list had 49 shares instead of 32. Shadowed exceptions count toward the limit of 64.
- **Sparse rewards** remain a limit of the algorithm, and were not worked on.

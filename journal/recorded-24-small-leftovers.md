# recorded-24: Small leftovers

Found by the project's earlier work ([release-audit.md](release-audit.md), [lease.md](lease.md)).

- **`fleetgrad fleet` showed a return of -12 for a cluster at -2.4.** It evaluated with the scenario's reward. It now takes the cluster's at its start, so a scenario can
  no longer evaluate a cluster with another reward. Test: tests/simulation/test_live_job.py
- **An hourly maximum below the mean.** Both are correct: the maximum counts bytes in an hour, and the mean is a rate, which a run of 20 minutes extrapolates. The manual now says so.
- **Open: overlapping exclusions.** Exclude the hospitals, allow the northern ones, exclude the north and allow it again: the northern hospitals stay excluded, which is the safe
  side. The second exclusion replaces the exception. No fix was tried. Test: tests/known_issues/test_exclusions.py
- **Sparse rewards** remain a limit of the algorithm, and were not worked on.

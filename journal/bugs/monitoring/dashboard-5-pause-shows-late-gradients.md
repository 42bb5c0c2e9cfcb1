# dashboard-5: A pause produced a false "Late gradients"

Found by the model tester of the `dashboard` area. The page said that 100% of the submissions were too old.

**Cause.** A paused round decides only stale submissions.

**Fix.** The page omits the rounds of a lasting pause, and adds the pending submissions to the total during any other. FleetgradManyStale
and FleetgradLabelExcluded had the same mistake, and are silent during a lasting pause.

**Test.** tests/server/test_dashboard.py and deploy/alerts/tests.yml

**Cost.** None.

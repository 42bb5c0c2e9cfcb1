# outlier-2: A policy that gained on event days was refused for most of a year

Found by a model tester on a live cluster, as a regression of [setpoint-1](setpoint-1-reward-outlier.md) in Python and C. The policy acted on 0.15 of the days instead of 0.99.

**Cause.** A trial with one event was undecided, and repeated until one without an event started a refusal. The moving mean also omitted every event.

**Fix.** That of [outlier-1](outlier-1-trial-ignores-frequent-harm.md), which has the figures.

**Failed attempt.** Recomputing the variance as soon as its root exceeded the outliers' limit forgot the events after each month without one. The share with random events was 0.76, not 0.85.

**Test.** `test_policy_that_gains_only_on_event_days_keeps_acting` in tests/agent/test_return_check.py.

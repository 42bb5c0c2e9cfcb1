# exchange-3: With 3 of 24 readings missing, an ended cost rise hid a harmful policy

Found by a model tester on a live cluster, as a regression of actor-2. Costs rose by half on days 60 to 99, and the policy was harmful from day 140. It acted on 365 of 365 days instead of 40.

**Cause.** The fix of actor-2 let partial episodes lower the reference, which exposed such devices to [exchange-4](exchange-4-ended-cost-rise-hides-harm.md).

**Fix.** That fix is reverted, so actor-2 is open again. A harmful policy that always acts is worse than a good one that the fallback replaces on a third of the days.

**Test.** `test_ended_cost_rise_hides_no_harm_in_partial_episodes` in tests/agent/test_return_check.py.

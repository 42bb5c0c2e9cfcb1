**Cause.** The population counted one window's agents, which slow devices skip, so the bound was too low, and adversaries had most rows of some rounds. They could also force the automatic rollback that way, on links of 60 s and more.
The loss after the rollback had a second cause: the majority's step was as long in a round that could be 48% hostile as in a full one.

**Fix.** [The bound counts the distinct devices of 60 rounds, and such a round takes no majority step](../../decisions/fast-adversaries.md). That file has the costs.

**Test.** `tests/learning/test_fast_adversaries.py` and `test_slow_agents_that_skip_windows_stay_in_the_population` fail without the fix. The tester's seeds 7243 and 7244 now end at 2.00 and 1.98, and 7231 and 7245 stay above version 0 after the rollback. On seed 7231, 3 of 77 versions still exceeded the bound, for a reason that was not traced.

# learner-8: the controls exceeded the step's timeout

**Found by** the model tester of [the controls](../../decisions/controls-and-null-space.md), which caused it. No release has it.
With 41,000 steps in a gradient and 100 s links, every leader of a live cluster failed its step at a median lag of 5. It had 11 versions after 490 s, against 35 before. On HalfCheetah, such a step took 63 CPU seconds.

**Cause.** There were at least 16 controls with the agents' episode count, whatever their budget.

**Fix.** The budget also limits their episode count. Tasks with up to 3,072 steps in a gradient are unchanged. The tester's script now has version 31 after 407 s, and no failed step.
A round of under 5 rows runs no controls at a short lag: with one row of Pendulum, they had taken 4 s in most steps. A first limit of 8 brought learner-4 back for 12 devices, as a second model tester found. A larger round still runs them after its close, if its correction would rise.

**Cost.** Beyond that, [learner-4](learner-4-0.8.0-pilot-overrules-right-simulator.md) may remain: members of 16 episodes did not stand in for agents of 64. No such task was run.

**Test.** `test_controls_take_at_most_twice_the_members_budget` fails without the fix.

# bound-5: a pilot's population halved in minutes

**Found by** the model developer of [learner-10](../learning/learner-10-fifth-of-a-slow-pilot-overrules.md). With 50 devices of which half left, the population was 31 after 10 minutes. The manual says that it at most halves in an hour.
Adversaries who cut honest devices off could thus lower the bound sooner than stated.

**Cause.** Each window rounded the decayed population down, so it lost at least one agent.

**Fix.** The rounding has a dither, which depends only on the window's index.

**Cost.** A pilot that loses most of its devices gradually pauses as a large fleet does. `training update` with a lower `min_active_agents` ends that at once.

**Test.** `test_population_of_a_pilot_halves_in_an_hour` fails without the fix.

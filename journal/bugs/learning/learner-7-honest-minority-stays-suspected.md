# learner-7: the fix of learner-5 keeps an honest minority suspected

Found by a model tester, with no adversary. On `reversed_mixer` with `reversed_share = 0.85` and 100 devices, 2 of 4 seeds show it at minute 75:

| Seed | The minority's return: before, after that fix | The fleet's gain |
|---|---|---|
| 6304 | -1.86, -4.97, and -2.71 at 2.5 hours | 7.43, 7.09, and 7.44 at 2.5 hours |
| 6305 | -1.72, -5.84 | 7.37, 6.83 |

The minority stays above its thermostat's -9.2. Release 0.8.0 was not run.

**Cause.** The minority matches the simulator, and becomes suspect early. Near the majority's optimum, its rows neither support nor oppose the suspects, and a suspicion then does not decay.

**Fix.** The suspects stay a group, but [lose weight only as far as the round's other rows oppose them](../../decisions/controls-and-null-space.md#learner-7). The test of [learner-5](learner-5-suspects-released-under-attack.md)'s run still passes.
Its unit test required a low weight without any opposition, which is this bug. It now requires that weight in the first round with opposition.

**Tests.** `test_honest_minority_is_not_suspected_for_long` and `test_suspects_that_the_fleet_does_not_oppose_keep_most_of_their_weight` fail without the fix.

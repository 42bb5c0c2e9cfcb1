# learner-7: the fix of learner-5 keeps an honest minority suspected

Found by a model tester, with no adversary. It is open. On `reversed_mixer` with `reversed_share = 0.85` and 100 devices, 2 of 4 seeds show it at minute 75:

| Seed | The minority's return: before, after that fix | The fleet's gain |
|---|---|---|
| 6304 | -1.86, -4.97, and -2.71 at 2.5 hours | 7.43, 7.09, and 7.44 at 2.5 hours |
| 6305 | -1.72, -5.84 | 7.37, 6.83 |

The minority stays above its thermostat's -9.2. Release 0.8.0 was not run.

**Cause.** The minority matches the simulator, and becomes suspect early. Near the majority's optimum, its rows neither support nor oppose the suspects, and a suspicion then does not decay.

**Not undone,** because [learner-5](learner-5-suspects-released-under-attack.md) took the whole fleet below version 0. No fix was tried yet.

**Test.** `test_honest_minority_is_not_suspected_for_long`, which is expected to fail.

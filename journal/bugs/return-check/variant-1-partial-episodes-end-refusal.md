# variant-1: An intermittent sensor during a trial ends a refusal

Found by the model tester of the second retest. With an indoor sensor that failed from noon during a trial, a refused, harmful policy acted on
134 or 135 of 180 days for 6 of 10 seeds. 0.6.0 did not. One missing reward in each fallback episode of the first trial gave 176 days, also in 0.6.0.

**Cause.** Since the fix of [field-4](field-4-missing-values-accept-bad-policy.md), an episode with one valid step counted as the policy's, so noise decided
the trial. A first trial without a return of the fallback reset the reference.

**Fix.** An episode is partial if over 10% of its steps are faulty, or if the fallback lacks some rewards. It cannot end a refusal or reset the
reference. It can start a refusal: otherwise a lasting sensor fault would disable the check.

**Test.** `test_partial_episodes_start_a_refusal_but_do_not_end_it` and `test_first_trial_with_partial_episodes_is_repeated` in tests/agent/test_return_check.py.

**Cost.** A refusal lasts as long as such a sensor fault.

## A first trial without any return of the fallback

The first fix left this case open, in `Actor` and in C: the trial made the harmful returns the reference, so no second one followed.

**Fix.** Any incomplete pair keeps the reference. If the fallback's return was the missing one, the next trial waits 32 episodes. An immediate repetition would run the fallback
in 4 of 11 episodes on firmware that never measures it, and this takes 4 of 40.

**Test.** `test_first_trial_without_fallback_returns_is_repeated` in tests/agent/test_return_check.py. tests/c_client/test_return_check.py compares the C check on 500 such episodes.

**Cost.** Firmware that never measures the fallback keeps 0.934 of a good schedule's gain, not 0.960 (100 buildings of `year.toml`, 730 days, together with the rule of
[recorded-21](../controller/recorded-21-fault-checks-err.md), which alone costs 0.003). `fg_return_check` has one more field.

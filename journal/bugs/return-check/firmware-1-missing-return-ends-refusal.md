# firmware-1: one missing reward makes `Actor` accept a bad policy

Found by a model tester of the clients, on 0.6.0.

## How it showed

With one NaN reward in a trial, a harmful policy acted on 176 of 180 days instead of 23.

## Cause

NaN spread to the trial's sum, which then counted as a win and reset the reference.

## Fix

A trial leaves out each pair of episodes that lacks a return, in Python and C. Without any complete pair, the previous decision stays.

## Test

`tests/agent/test_return_check.py::test_missing_returns_do_not_end_the_refusal_of_a_harmful_policy`.

## Cost

`fg_return_check` has one more field.

## Retest

A model tester of the fix showed that a first trial without a complete pair still reset the reference. If a return of the policy is missing, the reference now stays, so the trial repeats
(`test_trial_without_returns_is_repeated`). A device that records no return of the fallback accepts the policy, as before.
One missing observation a day also kept every episode from the check, so a harmful policy acted on 180 of 180 days. Such episodes now count.

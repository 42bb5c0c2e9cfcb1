# test-devices-1: one missing reward makes `Actor` accept a bad policy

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

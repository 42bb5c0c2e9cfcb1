# devices-1: repeating a C `submit` after another one applies its gradient twice

Found by the model tester of the `devices` area, on 0.6.0.

## How it showed

`submit first` timed out, `submit second` completed both, and the repeated `submit first` was applied again under a new sequence number.

## Cause

The state remembered only the latest gradient's hash.

## Fix

`state/history` keeps the base version, hash and outcome of the 256 earlier submissions, and is saved before the latest is replaced. A repeat prints the saved outcome.
A gradient whose base is as old as an evicted applied one is refused, unless it must be stale.

## Test

`tests/c_client/test_program.py`: `test_repeating_an_interrupted_submit_after_other_commands_applies_it_once` and the test after it.

## Cost

One write of 10 KB per submission. Submissions that 0.6.0 had already replaced are not in the history.

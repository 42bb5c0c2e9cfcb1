# firmware-11: C gradients within the lag limit are `STALE`

Found by a model tester of the clients, on 0.6.0.

## How it showed

At head 60, a gradient of version 29 lacked the active block.

## Cause

The blocks were chosen from the base version.

## Fix

They are chosen from the last fetched version, if that is higher. A head that the device has not fetched can still be two rotations ahead.

## Test

`tests/c_client/test_program.py::test_gradient_of_an_earlier_rotation_has_the_active_block`.

## Cost

None known.

## Retest

A model tester of the fix showed that the remaining case occurs with default settings. It is open, as an expected failure of the same test. A fetch inside every `submit` would close it,
but would overwrite the fault and activity that the device last reported.

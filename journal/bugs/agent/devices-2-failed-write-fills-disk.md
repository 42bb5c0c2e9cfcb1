# devices-2: a failed write takes all free space

Found by the model tester of the `devices` area, on 0.6.0.

## How it showed

A partial `state/policy.new` kept the last 1.2 MB, and every later command of the C program failed.

## Cause

`replace_file`, and Python's `write_private_file`, never removed the temporary file.

## Fix

Both remove it on failure. `write_private_file` also creates it exclusively, so an existing file cannot pass on its owner or mode.

## Test

`tests/c_client/test_program.py::test_failed_write_leaves_no_partial_file` and `tests/agent/test_crashes.py::test_failed_write_leaves_no_temporary_file`.

## Cost

None known.

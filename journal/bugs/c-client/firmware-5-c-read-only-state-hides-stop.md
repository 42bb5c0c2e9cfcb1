# firmware-5: C `fetch` sends nothing if `state` is read-only or unreadable

Found by a model tester of the clients, on 0.6.0.

## How it showed

`fetch` exited 1 without output, so no stop arrived.

## Cause

Opening the lock and reading a record were fatal.

## Fix

See [clients-6](clients-6-c-state-faults.md).

## Test

`tests/c_client/test_program.py::test_file_that_cannot_be_opened_does_not_hide_a_stop`.

## Cost

None known.

# clients-5: a waiting C `submit` hides a stop

Found by the model tester of the `clients` area, on 0.6.0.

## How it showed

During a pause, `submit` received 17 replies with the stop and printed nothing, while 17 fetches failed with "in use by another process".

## Cause

One lock covered the directory until exit, and only replies to a fetch reported stops. Late replies were also dropped unread between exchanges.

## Fix

One `fetch` and one `submit` run together. Each releases the lock of the records while it waits, and then merges the other's fields of `session`. `submit` prints a stop on arrival, and every late reply reaches the lease.
A stop deletes the marker `renewal`, so a concurrent fetch whose reply was served earlier asks again instead of printing a lease.

## Test

`tests/c_client/test_program.py`: `test_waiting_submit_reports_a_stop_and_does_not_block_a_fetch` and the two tests after it.

## Cost

`submit` can print a line before its outcome. Each wait ends with two small reads.

## Retest

A model tester of the fix showed that a `submit` that read its gradient from a pipe held the lock. Both commands now release it while they read their inputs or resolve a name
(`test_submit_that_waits_for_its_gradient_does_not_block_a_fetch`).

# clients-2: C `fetch` forgets a rollback if it fails after the download

Found by the model tester of the `clients` area, on 0.6.0.

## How it showed

A fetch failed to write `--parameters`, and the next one printed `is_rolled_back: false`.

## Cause

The new `highest_version_seen` was saved, and derived from the saved policy, before the result was printed.

## Fix

After a flagged reply, the saved number rises only in `complete_fetch`, once the result is flushed. Until then the cluster repeats the flag.

## Test

`tests/c_client/test_program.py::test_rollback_is_reported_until_a_fetch_has_delivered_its_result`.

## Failed or rejected attempts

A saved flag was rejected, because it needs a successful write, and the trigger was a full disk.

## Cost

A rollback can be reported twice.

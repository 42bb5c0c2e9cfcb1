# clients-1: C `fetch` gives a rolled-back version a lease

Found by the model tester of the `clients` area, on 0.6.0.

## How it showed

After a rollback during a download, `fetch` printed the old target with `may_act: true` and wrote its parameters.

## Cause

`handle_part` only noted the flag, and `fg_update_lease` ignored it.

## Fix

The rule of [clients-7](../agent/clients-7-rollback-reply-without-part.md). A download during which any flagged reply arrived is only a base, and `fetch` repeats until one has none.
A stop deletes `state/permission` on arrival, since the result can be an hour away. A failed fetch prints `is_rolled_back`.

## Test

`tests/c_client/test_rollback_sequences.py`; 4 of its 7 C cases fail on 0.6.0.

## Failed or rejected attempts

An immediate line on standard output was rejected, since callers parse one line. A [delayed one](firmware-12-c-fetch-delays-stop.md) was added.

## Cost

One more round trip for a fetch after a rollback.

# clients-6: a full disk or one wrong argument blocks the C program

Found by the model tester of the `clients` area, on 0.6.0.

## How it showed

`fetch` exited with a new `state` on a full disk. One `submit` with a `--base-version` above the head blocked every later one.

## Cause

`open_store` required its writes and reads for both commands. `submit` saved the submission unchecked, and a gateway refuses every request that carries it.

## Fix

For `fetch`, every failure of the disk is a warning, and it continues in memory. This also covers a read-only or unreadable `state`, which the model tester of devices showed (firmware-5).
`submit` asks for the head before it saves a base above the versions that it has seen, and drops such a submission of an earlier release.

## Test

`tests/c_client/test_program.py`: `test_first_fetch_succeeds_on_a_full_disk` and `test_base_version_above_the_head_is_refused_and_blocks_nothing`.

## Cost

One more round trip for a base that was never fetched into this `state`.

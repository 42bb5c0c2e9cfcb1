# firmware-11: C gradients within the lag limit are `STALE`

Found by a model tester of the clients, on 0.6.0.

## How it showed

At head 60, a gradient of version 29 lacked the active block.

## Cause

The blocks were chosen from the base version.

## Fix

`submit` fetches the head in the request that recovers its sequence number, and chooses the blocks from it. Every fetch replaces the device's report, so `fetch` saves its fault and activity
in the file `report`, and `submit` repeats them.

The first fix chose the blocks from the last fetched version. A model tester showed that this still [failed with default settings](field-8-c-gradient-is-stale-without-fetch.md).

## Test

`test_gradient_of_an_earlier_rotation_has_the_active_block` and `test_submit_keeps_the_report_of_the_last_fetch` in tests/c_client/test_program.py.

## Cost

Up to 2.3 KB more for each `submit`, and no further round trip.

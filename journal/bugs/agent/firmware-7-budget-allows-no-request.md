# firmware-7: some accepted budgets allow no request

Found by a model tester of the clients, on 0.6.0.

## How it showed

New devices with 6,500 bytes over UDP, or 7,000 over HTTP, never fetched.

## Cause

The threshold for a fetch of two parts was below that fetch's cost, and the minimum budget ignored the transport.

## Fix

Both now follow from `Channel.get_max_fetch_bytes`.

## Test

`tests/agent/test_budget.py::test_every_accepted_budget_allows_the_first_fetch`.

## Cost

Over HTTP with names or IPv6, the minimum is 5,278 bytes.

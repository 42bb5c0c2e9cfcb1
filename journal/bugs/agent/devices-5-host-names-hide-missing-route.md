# devices-5: with DNS names, the agent does not notice a missing route

Found by the model tester of the `devices` area, on 0.6.0.

## How it showed

A device went on making requests, and got its first reply 150 to 198 s after the route returned.

## Cause

A name that had never resolved counted as routable.

## Fix

After a failed lookup, such a name is unroutable until it resolves. The lookup is repeated after 1,000 times its duration, at most 300 s: at once if it fails locally, and rarely if it costs traffic.

## Test

The last two tests of `tests/agent/test_route.py`.

## Cost

The first request to each name is still metered.

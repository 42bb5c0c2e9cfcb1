# test-devices-8: a blocked source, or a second `with`, silences the agent

Found by a model tester of the clients, on 0.6.0.

## How it showed

The device acted through a stop for 30 windows, with an empty log.

## Cause

`provide_gradient` ran in the only network thread. A second `__enter__` started a thread that ended at once.

## Fix

The source runs in a `CallbackWorker`, and a second `__enter__` raises. Listeners, `fault` and `activity` still run in the agent's thread.

## Test

The last two tests of `tests/agent/test_callbacks.py`.

## Cost

One more thread.

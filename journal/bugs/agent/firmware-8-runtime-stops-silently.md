# firmware-8: a blocked source, or a second `with`, silences the agent

Found by a model tester of the clients, on 0.6.0.

## How it showed

The device acted through a stop for 30 windows, with an empty log.

## Cause

`provide_gradient` ran in the only network thread. A second `__enter__` started a thread that ended at once.

## Fix

The source runs in a `CallbackWorker`, and a second `__enter__` raises.

## Test

The last three tests of `tests/agent/test_callbacks.py`.

## Cost

Up to three more threads, and a thread switch for each callback.

## Retest

A model tester of the fix showed that a blocked listener, or a `fault` that shares a lock with the blocked source, still hid a stop. Each now has a worker too.

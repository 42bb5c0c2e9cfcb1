# clients-3: a listener that raises hides a rollback

Found by the model tester of the `clients` area, on 0.6.0.

## How it showed

With a listener whose `record_reply` wrote to a full disk, a device acted on a rolled-back version through 37 flagged replies.

## Cause

The exception skipped everything in `Agent.receive` but the lease, including its renewal.

## Fix

`Agent.receive` applies stops and rollbacks before it calls the listener, and handles the reply even if `record_reply` raises.
`AgentRuntime` calls every method of the listener through `CallbackGuard`, which logs the exception and continues.

## Test

`tests/agent/test_rollback.py::test_failing_listener_does_not_hide_a_rollback` and `tests/agent/test_callbacks.py`.

## Failed or rejected attempts

Swallowing exceptions inside `Agent` was rejected: the simulator's listener must fail visibly.

## Cost

Under `AgentRuntime`, an outcome whose `record_outcome` raises is not delivered again.

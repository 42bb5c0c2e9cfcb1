# clients-9: a source whose `fault` raises or is None silences the agent

Found by the model tester of the `clients` area, on 0.6.0.

## How it showed

The agent sent no request for 15 windows, and acted through a stop.

## Cause

`AgentRuntime` read `fault` and `activity` before each poll, without a guard or validation.

## Fix

Both, and `provide_gradient`, go through the `CallbackGuard` of [clients-3](clients-3-failing-listener-hides-rollback.md), which also catches `SystemExit`. None is no fault, and a failure is `OTHER`.

## Test

`tests/agent/test_callbacks.py::test_failing_source_hides_no_stop_and_no_rollback`.

## Cost

None known.

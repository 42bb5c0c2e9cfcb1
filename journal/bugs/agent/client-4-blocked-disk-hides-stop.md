# client-4: A disk whose writes block hides a stop

Found by a model tester of the clients. With a frozen file system, `policy.may_act` was still true 60 windows after `rollout set 0`.

**Cause.** The agent's thread saves before it sends a request or applies a stop.

**Fix.** `AgentRuntime.policy` has no permission once a write has taken 30 s, until that thread has finished its step.

**Test.** `test_blocked_write_suspends_the_permission` in tests/agent/test_callbacks.py.

**Cost.** Such a device also stops acting without a stop, and its listener is not told. `BuildingController.choose_setpoint` blocked too: see [client-4a](../controller/client-4a-frozen-disk-blocks-setpoints.md).

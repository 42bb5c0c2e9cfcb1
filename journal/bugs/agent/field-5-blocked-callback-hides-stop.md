# field-5: A blocked listener or `fault` property hides a stop

Found by the model tester who retested the devices' fixes. The device still had `may_act=True` 30 windows after `rollout set 0`.

**Cause.** The agent's thread called the listener, `source.fault` and `source.activity`.

**Fix.** They run in worker threads with a timeout. A blocked `fault` is reported as `OTHER`.

**Test.** `test_blocking_listener_and_fault_hide_no_stop_and_no_rollback` in tests/agent/test_callbacks.py.

**Cost.** Two more threads, and a thread switch for each call. The first fix caused [variant-5](variant-5-blocked-listener-loses-outcomes.md).

# stop-14: While the first replica of an upgrade is down, a revocation waited 30 s

Partly fixed. A model tester found it with two running replicas of 0.8.0 and the commands of 0.9.0.

**Cause.** The client retried a request that 0.8.0 lacks until its timeout, because the stopped replica might know it. Only then did it use the older request.

**Fix.** The lookups of names, for a revocation or a quarantine, fall back after one attempt at each replica.

**Open.** `SelectIndexes`, for `agents revoke --label`, has no fallback. None was attempted, because the selection of 0.8.0 can be incomplete. That command and `rollout set --label` still retry for 30 s.

**Test.** `test_stop_of_devices_does_not_retry_a_request_that_release_0_8_0_lacks` in tests/server/test_selections.py. Its case with a label is a strict expected failure.

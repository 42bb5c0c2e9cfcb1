# variant-5: A restart while the listener is blocked loses its outcomes

Found by the model tester of the second retest. `record_outcome` blocked for 20 s and the process was killed. The listener never received the
outcomes of ten applied submissions. 0.6.0 lost none.

**Cause.** Since the fix of [field-5](field-5-blocked-callback-hides-stop.md), the listener's calls are queued, and the agent forgot a submission as soon as its call was
in the queue. A full queue also skipped outcomes and changes of permission.

**Fix.** The submission stays in the saved outbox, and no gradient is requested, until `record_outcome` has returned. A full queue skips neither
of those calls.

**Test.** `test_blocking_listener_loses_no_outcome` and `test_full_queue_skips_no_outcome_and_no_permission` in tests/agent/test_callbacks.py.

**Cost.** A device does not train while its listener is blocked. The state's format is unchanged.

# repeat-2: A log file on a frozen disk blocks `choose_setpoint`

Found by a model tester. With `logging.basicConfig(filename=...)` on the frozen disk, a call blocked for the whole freeze of 30 s.
With the log elsewhere, three calls took 10, 0 and 0 s.

**Cause.** The controller logged its faults in the caller's thread, and the firmware's handler blocked. Tests showed two more effects.
The agent's thread blocked while it logged a failed write, and then received no stop or rollback. A handler that raised, as `FileHandler` does
if it cannot open its file, made `choose_setpoint` raise.

**Fix.** Every logger of `fleetgrad.agent` has a filter that passes its records to one daemon thread. The caller waits up to 0.25 s, and not at all
while an earlier record is pending. A `QueueHandler` was rejected without a trial: it needs `propagate = False`, and its listener loses a record logged just before an exit.

**Test.** tests/agent/test_blocked_logging.py. Four of its five tests failed without the fix.

**Cost.** A thread starts for each burst of records. Handlers do not see the caller's thread-local or context variables. Beyond 1,000 pending records, the oldest are dropped.
The firmware's own log calls still block, as does `logging.shutdown` at exit.

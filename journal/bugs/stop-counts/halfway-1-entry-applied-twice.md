# halfway-1: After a failed allocation, the device table applied an entry twice

Found by a model tester, with a memory limit of 0.1 s on an admin process during a ramp. That replica then counted 0 unstopped devices while 60 held leases, also after a restart.

**Cause.** The table was discarded only after `OSError` or `DamagedArchiveError`. Any other exception ended the process if a periodic task got it.
In a request, it became HTTP 500 and left the table half changed. The next update applied the entry again, and the next checkpoint saved the result.

**Fix.** Every exception but a refusal discards the table, which then opens from its checkpoint as after a crash.
The first version also turned each exception into `UnavailableError`. That was rejected: a fault that only a restart repairs would no longer have ended the process.

**Test.** tests/server/devices/test_interrupted_updates.py failed without the fix. The tester's script now shows 60 on every replica.

**Cost.** After such a failure, the replica replays up to a minute of entries.

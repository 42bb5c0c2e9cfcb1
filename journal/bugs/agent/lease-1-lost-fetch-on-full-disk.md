# lease-1: A full disk and one lost datagram silence the agent

Found by a model tester of the device fixes. The second request left after 366 s. It was a regression of [recorded-18](recorded-18-byte-budget-exceptions.md).

**Cause.** The first fetch reserved 20 KB before any save had failed. The budget then fell to the 15 KB of a process that cannot save. With a small budget, that share was one fetch in any case.

**Fix.** The first poll saves before it sends. Each of up to three unanswered requests adds one fetch to the share while it holds its reservation.

**Test.** `test_lost_fetches_do_not_silence_an_agent_on_a_full_disk` in tests/agent/test_lease.py. The tester's script gets its permission after 9 s.

**Cost.** One more write at each start. With restarts on a full disk every 180 to 3,000 s and zero, one or three dead replicas, the highest hour had 250,649 of 300,000 bytes.
With restarts every 600 s it had 19,814 of 30,000.

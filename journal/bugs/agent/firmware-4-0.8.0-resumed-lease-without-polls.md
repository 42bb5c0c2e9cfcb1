# firmware-4 (0.8.0): After a restart on a slow link, a device acts and sends no poll

A model tester restarted 24 agents with one-way delays of 420 to 600 s. Six acted without a request for over 330 s, one for at least 1,627 s. Release 0.8.0 has it too.

**Cause.** `Channel.seal_request` refuses every request while the reservations of the earlier process and the new ones exceed 0.85 of the limit. The saved lease resumes regardless.
In virtual time, with rounds of 10 s and 261 KB reserved at the restart, a stop took 3,700 s. It took 1,100 s without that limit, and 520 s without the restart. With the default rounds of 30 s it did not occur in virtual time.

**Open.** No fix was attempted. The fix to try is to keep room for polls within that limit, or to suspend the permission while the budget forbids a poll.

**Test.** An expected failure in tests/known_issues/test_clients.py.

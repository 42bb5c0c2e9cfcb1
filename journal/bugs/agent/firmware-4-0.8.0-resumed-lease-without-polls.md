# firmware-4 (0.8.0): After a restart on a slow link, a device acts and sends no poll

A model tester restarted 24 agents with one-way delays of 420 to 600 s. Six acted without a request for over 330 s, one for at least 1,627 s. Release 0.8.0 has it too.

**Cause.** `Channel.seal_request` refuses every request while the reservations of the earlier process and the new ones exceed 0.85 of the limit. The saved lease resumes regardless.
In virtual time, with rounds of 10 s and 261 KB reserved at the restart, a stop took 3,700 s. It took 1,100 s without that limit, and 520 s without the restart. With the default rounds of 30 s it did not occur in virtual time.

**Fix.** That limit only shortens a later wait, so it no longer applies to the polls of a device with a lease. They still need room in the budget itself.
So that the invariant holds in every case, an agent ends its lease if the budget forbids a poll and it has sent nothing for 100 s more than its interval, or nothing since its start. The next reply renews the lease.

**Cost.** A device whose budget is used up, as by a restart loop during an outage, runs its fallback until a request is served.
In 4 virtual hours with budgets of 5,000 to 300,000 and delays of 0.5 and 600 s, without restarts, no lease ended in this way.

**Test.** tests/agent/test_polls_within_budget.py

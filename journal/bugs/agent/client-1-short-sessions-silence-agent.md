# client-1: Short sessions silence an agent, which misses a stop

Found by a model tester of the clients. An agent that ran for 60 s in each hour, with the default budget and a healthy cluster, sent nothing from its 28th session on, and kept acting after `rollout set 0`.

**Cause.** The byte meter aged only while the agent ran, and only up to its last save, because no clock is trusted across a restart. It therefore added up the traffic of days.

**Fix.** A start also builds a copy of the meter that is aged by the wall clock. The first reply adopts it if the cluster's rounds have advanced as much as that clock since the
last saved reply, and discards it otherwise. Until then, only a fetch may rely on it. `AgentRuntime` also saves at its exit, and an agent with a full meter at intervals that grow from 5 s to 300 s.

Trusting the wall clock alone was rejected without a trial: one forward step would grant a second budget.

**Test.** tests/agent/test_short_sessions.py.

**Cost.** One more write for each start and exit, and the session's optional fields `last_reply` and `aged_meter`. If the clock steps forward at a restart with a full meter, the fetches up
to the first reply can [exceed the budget](client-1a-clock-steps-exceed-budget.md). No rounds confirm a long outage of the cluster. After one, a device with 10 s sessions skipped one hourly session, after the first had reached the cluster.
A device with a frozen clock whose short sessions all end in a power cut still ages its meter only up to each last save.
Rounds that always overrun confirm no downtime. In virtual time, with 60 s rounds that took 66 s and a budget of 30,000, 60 hourly sessions of 10 s sent 20 gradients instead of 60, and 59 got a reply.

# load-4: A new agent needs minutes for its first policy after a short outage

Found by a model tester under load. Agents that started during faults of under 35 s needed up to 335 s.

**Cause.** Before the first reply, every failure tripled the timeout, also an ICMP error or a refused connection. One lost request then cost up to 972 s.

**Fix.** Only timeouts triple it.

**Test.** `test_undelivered_requests_do_not_lengthen_the_timeout_of_a_new_agent` in tests/agent/test_undelivered.py.

**Cost.** None known. The backoff between attempts is unchanged.

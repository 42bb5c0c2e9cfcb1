# load-4: A new agent needs minutes for its first policy after a short outage

Found by a model tester under load. Agents that started during faults of under 35 s needed up to 335 s.

**Cause.** Before the first reply, every failure tripled the timeout, also an ICMP error or a refused connection. One lost request then cost up to 972 s.

**Fix.** Only timeouts triple it. After an outage of 30 s with one replica still silent, 19 of 60 new agents had no policy after 300 s. Now the slowest needs 280 s, and
the median 22 s over UDP and 55 s over HTTP (one run). The backoff between attempts, of up to 240 s, remains.

**Test.** `test_undelivered_requests_do_not_lengthen_the_timeout_of_a_new_agent` in tests/agent/test_undelivered.py.

**Cost.** None known.

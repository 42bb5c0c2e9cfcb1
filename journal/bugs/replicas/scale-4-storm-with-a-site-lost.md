# scale-4: A storm of 3,000,000 with a site lost takes minutes (open)

A model tester measured it twice, with a generator that offered four times what the replicas answered: 86% and 87% were served in 210 and 220 s. See [the third cluster](../../decisions/full-size-runs.md#the-third-cluster).

**Causes.** The deriver of session keys pauses while a worker is over 20% busy, so under load the table stays mostly empty, and each first contact costs an X25519 exchange.
After the first minute, the devices return in waves, because only the backoff between their timeouts of 4, 12, 36 and 108 s has jitter.
The gateways also admitted the oldest first contacts, whose devices had left, and let them delay the answers to others.

**Partly fixed** by a model developer; see [the decision](../../decisions/overload.md). At a reduced size, the median fetch of the worst 10 s fell from 2.2 s to 0.6 s, and the share served in 40 s was 95% to 99% instead of 87% to 96%.

**Open.** A new device's timeouts still grow to 108 s at its fourth attempt. In a model, 69% are then served in 180 s and 91% in 220 s. Constant timeouts gave 98%, but broke a byte limit on slow links, so they were undone.

**Tests.** `test_newest_first_contacts_are_admitted_first` and `test_first_contacts_wait_for_confirmed_requests_until_a_timeout` in tests/server/test_gateway_service.py, and `test_derivation_continues_only_while_the_worker_has_spare_time` in tests/server/test_key_table.py.
`test_new_agent_tries_five_replicas_within_100_seconds` in tests/known_issues/test_availability.py is expected to fail.

**At full size,** [with those changes](../../decisions/release-audit-third-round.md#the-full-size), 63% were served in 180 s and 87% in 230 s, about as before. The p99 of the answered fetches fell from 8.9 to 1.1 s.

# stop-14: While the first replica of an upgrade is down, a revocation waited 30 s

Partly fixed. A model tester found it with two running replicas of 0.8.0 and the commands of 0.9.0.

**Cause.** The client retried a request that 0.8.0 lacks until its timeout, because the stopped replica might know it. Only then did it use the older request.

**Fix.** The lookups of names, for a revocation or a quarantine, fall back after one attempt at each replica.

`agents revoke --label` falls back in the same way, for each page. The search of 0.8.0 by label can be incomplete, but its list of all devices comes from the archive and is verified.
So the client reads that list until an empty page, matches the labels itself, and revokes by name. That transfers every device's record; it was not timed on a large fleet.

**Open.** `rollout set --label` still retries its search for spellings for 30 s, after it has committed a stop. Giving up at once would leave other spellings acting whenever the only upgraded replica is briefly busy.
The list of all devices could replace that search too, but at full size it would take longer than the retries. It was not built.

**Test.** The three that name stop-14 in tests/server/test_selections.py. The one for `rollout set` is a strict expected failure.

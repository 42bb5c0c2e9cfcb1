# scale-4: A storm of 3,000,000 with a site lost takes minutes (open)

A model tester measured it twice, with a generator that offered four times what the replicas answered: 86% and 87% were served in 210 and 220 s. See [the third cluster](../../decisions/full-size-runs.md#the-third-cluster).

**Causes.** The deriver of session keys pauses while a worker is over 20% busy, so under load the table stays mostly empty, and each first contact costs an X25519 exchange.
After the first minute, the devices return in waves, because only the backoff between their timeouts of 4, 12, 36 and 108 s has jitter.

**Open.** No fix was attempted. The fixes to try are to let the deriver use idle cores at the lowest priority, and to add jitter to the timeouts. The first also concerns scale-3.

**Test.** None: it needs the full size.

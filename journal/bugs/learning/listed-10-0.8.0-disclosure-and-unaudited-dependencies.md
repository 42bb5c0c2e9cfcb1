# listed-10 (0.8.0): gradients disclose features of a household, and two dependencies are weak

Found by a model that read the records of that release. Open, and not attempted. The brief promises no privacy, and none of the three is a known loss or wrong answer.

- **Gradients.** The brief requires the coordinator to filter each agent's estimate, so it must see each one. Secure aggregation would hide what the filter needs, and noise would be a new feature that costs return.
- **The cipher.** No fault is known, and a test compares each of its builds with libsodium at every size. [The decision](../../decisions/batched-gateway.md) has the alternatives.
- **etcd 3.4.16.** Only a loopback cluster without an etcd on `PATH` downloads it; [any other refuses to start](../replicas/recorded-16-unmaintained-default-etcd.md).

No test shows it, because no promise covers it.

# outside-10 (0.8.0): With one silent name server, some replicas do not serve after all restart

Found by a model tester. After 120 s, one or two of three replicas were still not ready. They were within seconds once the name server answered.

**Cause.** libc waits 5 s for the first name server, which is longer than the timeouts between replicas. Which request failed is not established.

**Fix.** The supervisor sets `RES_OPTIONS` to `timeout:1 attempts:5` for all of its processes, unless the operator has set it.

| Setting | Runs with the bug | Time until all served |
|---|---|---|
| None | 2 of 3 | 35 s, or over 120 s |
| `timeout:1` for etcd alone, whose dial timeout was the suspect | 3 of 3 | Over 120 s |
| For the whole replica | 0 of 3 | 17 to 19 s |

**Cost.** A lookup with one name server fails after about 5 s instead of 10 s. A statically linked etcd ignores the variable; that and two silent name servers were not tested.

**Test.** tests/server/test_resolver_options.py checks the setting. The outage itself needs a private `resolv.conf`, and has no test.

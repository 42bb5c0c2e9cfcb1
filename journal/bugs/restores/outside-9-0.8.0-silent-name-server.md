# outside-9 (0.8.0): One silent name server made the store unreachable

A model tester found it. Each lookup took 5 s.

**Cause and fix.** The connection's timeout of 3 s included the lookup. It is now 20 s. See [store timeouts](../../decisions/store-timeouts.md).

**Test.** None in the suite, because it needs a private resolver; only the tester's script shows it.

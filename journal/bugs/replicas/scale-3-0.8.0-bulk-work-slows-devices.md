# scale-3 (0.8.0): at full size, a table's rebuild or a mass revocation slows the devices' requests

Found by a model developer, in [one run](../../decisions/full-size-runs.md#beyond-the-target). It is open, and is a cost of the faster rebuild and revocation.

**Cause.** After a restore, the table's child processes compete with the gateways at the same priority, and no core is idle. I infer that a revocation's large entries put an archive over a second behind.

**Untried.** A lower priority for those children, which would delay the counts, and smaller revocation entries.

**Test.** None: it needs the full size.

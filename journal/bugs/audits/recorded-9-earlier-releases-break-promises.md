# recorded-9: Earlier releases break promises during and after an upgrade (open)

Found by the project's earlier work. In [the audit of 0.6.0](../../decisions/release-audit.md), 9 replies in the upgrade from 0.5.0 and 18 in that from 0.4.0
let a revoked client act, and 1,560 `MALFORMED` outcomes were not committed. Only their timing attributes them to the old replicas.
Firmware of 0.5.0 acts again after a restart that follows a revocation, and that of 0.4.0 ignores `rollout set 0`.
`rollout set` is refused while a replica of 0.4.0 runs, and a pause that 0.5.0 began [ends at the upgrade](../../decisions/automatic-pauses.md).

**Cause.** The code of those releases, which a later release cannot change.

**Status.** Not fixed, and no test was added. The faults end when all replicas and devices are upgraded.

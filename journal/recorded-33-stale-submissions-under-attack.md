# recorded-33: Honest submissions were stale under attack (unexplained)

Found by the project's earlier work. Under the two 20% attacks of [the audit of 0.6.0](release-audit.md), 27% and 20% of honest submissions
were `stale`, against 0.6% without an attack.

**Suspected cause.** The simulated fleet's workers also craft the attack, which may delay their honest devices. This is not verified.

**Status.** Open. Those runs were not repeated, and no test was added.

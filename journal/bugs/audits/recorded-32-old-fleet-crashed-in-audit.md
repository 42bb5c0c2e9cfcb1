# recorded-32: The fleet of 0.4.0 crashed in the upgrade audit (not reproduced)

Found by the project's earlier work. It died of SIGSEGV 41 s into [the audit of 0.6.0](../../decisions/release-audit.md), so that upgrade reached 17 versions
instead of 68, almost without load.

**Repetition.** The model tester of the `core` area ran two rolling upgrades from 0.4.0 to 0.6.0 under 0.4.0's fleet, each with four kills of all replicas.
They reached 88 and 97 versions and passed `versions verify`. `fleetgrad check` found no violation in the second run's 21,045 requests.
The model tester of the `admin` area ran that fleet through two upgrades to 0.7.0, which reached 109 and 23 versions. It interrupted the fleet,
so these runs did not test the report.

**Status.** No SIGSEGV occurred, so its suspected cause, 0.4.0's uvloop defect, is unconfirmed. That fleet still cannot write its report against an
upgraded cluster. No code or test changed.

# checkers-1 (0.8.0): The checkers did not follow this release's fixes

Models found both parts while fixing listed-16 and limits-7 (0.8.0).

**Cause.** Both checkers derived `may_act` from the rollout alone, so a lease that is withheld in the stable group was a violation. The audit also ignored entry types that it did not know:
`rollout_command`, `ramp_step` and `large_rollback`.

**Fix.** A recorded request says whether it lacks stable support. In the stable group it must then get no lease, once log format 3 shows that no replica runs 0.8.0.
The audit replays the three types, and refuses an unknown one.

**Cost.** Earlier histories lack the field, so either answer passes for their permitted devices in the stable group. Accepting both for every history would have hidden a false stop.

**Tests.** tests/history/test_permissions.py, and tests/faults/audit/test_audit_operations.py.

# dashboard-3: Revoking an offline device hid that it still acts

Found by the model tester of the `dashboard` area. The warning about eight unstopped devices disappeared when they were revoked.

**Cause.** The census and `rollout show` left revoked devices out. They also missed a device that holds a permission, but last reported
`off`, `overridden`, `refusing` or `faulty`.

**Fix.** A revoked device is counted until a gateway sends it the revocation, or its lease expires. Gateways record whether each fetch
obtained a permission, and every device that holds one counts as unstopped. The flag is sent only on request, so replicas of 0.6.0 still
read the reports.

**Test.** tests/server/test_monitoring_counts.py and tests/server/test_rollout_commands.py

**Cost.** "Not stopped" lasts up to a lease after a dead device is revoked, and indefinitely for firmware without leases. A gateway cannot
know whether its last reply arrived.

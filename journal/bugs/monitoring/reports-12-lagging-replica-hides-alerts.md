# reports-12: One lagging replica suppressed the return alerts

Found by the model tester of the `reports` area. FleetgradReturnBelowThermostat stayed inactive while one replica exported an older
version's gain.

**Cause.** The rules took the maximum over all replicas.

**Fix.** A recording rule names the replicas that are not ready while another one is. The rules on returns, pauses, coalitions, separability
and refusals omit them. FleetgradLabelExcluded takes the highest count instead of the mean. FleetgradOverloaded now also counts
`dropped_first_contact`.

**Test.** deploy/alerts/tests.yml

**Cost.** Two recording rules.

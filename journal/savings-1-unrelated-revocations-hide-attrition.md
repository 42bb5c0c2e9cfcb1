# savings-1: unrelated revocations hid the harmed homes

Found by the model tester of the `savings` area. After 8 large acting homes and 3 ordinary control homes were revoked before the first
reading, a policy without effect was reported as -2.01 kWh, `lower`, with no warning.

**Cause.** Earlier departures stayed in their groups only if a test of their arms rejected chance, and 8 of 11 does not.

**Fix.** A departed device whose meter is in the file stays in its group, unless its own command is an evident exclusion, as docs/savings.md
defines it. Keeping every such device was rejected: large meters that are excluded before a pilot, as the manual advises, would return to
its groups.

**Still open.** One command that removes harmed homes together with about as many control homes counts as an exclusion.
`tests/known_issues/test_savings.py` shows it.

**Test.** `test_unrelated_revocations_do_not_hide_harmed_homes` in `tests/reports/test_pilots.py`, which failed before the fix.

**Cost.** Ordinary churn, and a small exclusion with more acting devices than its share, now dilute the difference, and can make it
`unreliable`.

# savings-1: unrelated revocations hid the harmed homes

Found by the model tester of the `savings` area. After 8 large acting homes and 3 ordinary control homes were revoked before the first
reading, a policy without effect was reported as -2.01 kWh, `lower`, with no warning.

**Cause.** Earlier departures stayed in their groups only if a test of their arms rejected chance, and 8 of 11 does not.

**First fix.** A departed device stayed in its group unless the arms of its own command looked like chance. One command that removed harmed
homes with as many control homes still passed, and small exclusions failed ([recheck-1](recheck-1-excluded-meters-return.md)). No count of
arms can show that a selection was independent of them.

**Fix.** The interval no longer depends on such a count. It covers the comparison of all devices in the arms that they would have, divided by
that comparison's compliance. Only a selection that no arm can have influenced is exempt: one made before the first arm took effect, one made
in bulk by labels from that time, and a limit on the meters' size. The count only decides which devices the point estimate uses. A lowered
share had the same bias, and gets the same treatment.

Reliable intervals that missed a true effect of 0, of 100 pilots each (`python -m tests.reports.departure_pilots 1000 100`; the design was
tried on seeds 0 to 39):

| The command | 16 large homes, before | After | 80 large homes, before | After |
|---|---|---|---|---|
| Revocation | 94 | 3 (60 are `unreliable`) | 100 | 0 (all are `unreliable`) |
| Share of 0 | 94 | 3 | 100 | 3 |
| Share of 0.01 | 84 | 3 | 48 | 2 |

None of the 14 other kinds of pilot missed more than 3.

**Rejected without a trial.**
- Keeping every device in the groups: a large excluded label would make every later report `unreliable`.
- Omitting each batch in which no device acted: of vacant homes that leave one by one, only the acting ones would stay.
- Testing the departed meters' readings for balance: a bias of up to two standard errors would pass.

**Test.** `tests/reports/test_departures.py`.

**Cost.** The estimates are computed twice after such an exclusion, and its interval is wider. A revocation of over 5% of the file's acting
devices makes later reports `unreliable`, also if its arms are balanced, unless the share has more than doubled since.

**Limit.** Without the departed meters' readings, only their count can be tested. Harm that ended before the file's first reading is not in it.

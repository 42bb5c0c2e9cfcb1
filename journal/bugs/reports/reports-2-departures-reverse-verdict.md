# reports-2: revocations and opt-outs turned `higher` into `lower`

**Found by** the model tester of the bug list's area `reports`.

**How it showed.** After the 41 harmed homes of 400 were revoked or opted out, +1.84 kWh became -0.74 kWh, also if they were revoked after
the last reading.

**Cause.** The command dropped revoked devices from the whole history, and selected the others by their arm at the period's end.

**Fix.** A revocation is a change of arm at its time. The groups are those at the period's start, and nothing after its end is read.
- Devices that left earlier would bias a later export or stage in the same way. They keep the arm that they would have, unless chance
  explains their arms, as for an excluded label. The same holds for devices that get another positive share because of their arm.
- Such departures start no new period, which would show only the days after the harm.
- A group that spent over 5% of its time outside its arm makes the verdict `unreliable`.

**Rejected.** Adding all earlier departures to the test of missing meters: three opt-outs at a share of 5% would make every later report
`unreliable`.

**Test.** `test_later_commands_do_not_change_a_report` (its revocation fails on 0.6.0), `test_harmed_homes_that_leave_stay_in_their_group`
and `test_homes_that_left_an_earlier_stage_stay_in_their_group` in `tests/reports/test_pilots.py`, which fail on 0.6.0.

**Limit.** For departures before the period, the decision is statistical. A few harmed homes among others that left from both arms are left
out with them, and an exclusion whose arms are unequal by chance stays in the groups, with the warning.
[savings-1](savings-1-unrelated-revocations-hide-attrition.md) narrows this limit.

**Cost.** The difference is the effect of an assignment to act, which departures dilute.

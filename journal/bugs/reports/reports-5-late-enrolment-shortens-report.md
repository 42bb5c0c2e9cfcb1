# reports-5: late enrolments cut the report to 13 hours

**Found by** the model tester of the bug list's area `reports`.

**How it showed.** 25 homes that joined 200 on the last morning cut 14 days to 13 hours, and turned +1.5 kWh into -2.47.

**Cause.** The period started at the 90th percentile of the arms' start times, which included enrolments.

**Fix.** Only changes of the share divide the rollout into stages (`reports/rollout/history.py`). Within a stage, the period starts at the
time that gives the most meter-hours.

**Rejected.** Always starting with the stage: five test devices would then exclude a fleet that was enrolled two days later.

**Test.** `test_late_enrolments_do_not_shorten_the_period` in `tests/reports/test_pilots.py`, which fails on 0.6.0, and
`test_period_starts_after_the_main_enrolment`.

**Cost.** Devices that are enrolled after the start count as unassigned.

# firmware-3: An array of 23 or 25 values shifts an ordinary day's plan

Found by the model tester of the `firmware` area. On 14 July, prices and events without their last hour ran an hour late, with no fault. The
building pre-cooled in the event's first hour (1.98 kWh).

**Cause.** `convert_plan` took every array of 23 or 25 values as a clock change, on any date.

**Fix.** Such an array needs either all other arrays to agree, or some zone of the time zone database to change its clock on that date. The
day's record also counts the calls of each hour. If they show that no hour was skipped or repeated, the array and its earlier values of the
day are discarded, so the day enters no fit.

Two simpler rules were rejected without a trial. Refusing all unequal lengths would stop a fleet whose occupancy always has 24 values, twice
a year. Using the system's own zone would stop firmware that runs in UTC and converts the time itself.

That fix missed a day's first four hours, and a day whose calls start after hour 0. Now, on a date on which no zone changes, the calls must show the change. Refusing such a plan
outright would stop devices with an outdated database. `plan.date` can also be a `datetime` with a `ZoneInfo`, which decides every case from hour 0.

With a plain date on which another zone changes, no fix is possible: a wrong plan of 25 values in New York on 27 October 2024 gives the same calls as a right one in Berlin,
from firmware that calls once in the repeated hour. `test_plan_of_the_wrong_length_is_reported_without_a_time_zone` in tests/known_issues/test_controller.py shows it.
In 2024, eight dates have 25 hours in some zone. A trial required the calls to show the repeated hour on those dates too. It failed five cases of
tests/agent/test_controller_inputs.py that have a correct plan on a real clock change, so it was not kept.

**Test.** `test_plan_of_the_wrong_length_is_reported`, `test_date_with_a_time_zone_aligns_every_hour`,
`test_plan_for_a_clock_change_that_did_not_occur_is_discarded` and `test_invalid_plan_is_reported_until_it_is_repaired` in
tests/agent/test_controller_inputs.py.

**Cost.** A day's record has 24 more numbers. A plan with unequal lengths of 23 or 25 reads the time zone database once a day, and is
invalid on a device without one. There, so is any such plan on a day whose night had no calls.

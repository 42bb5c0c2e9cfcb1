# savings-2: a pilot in a small label could not be reported

Found by the model tester of the `savings` area. It was a regression: after 400 of 4,400 devices went from 5% to 50%, their meters were
compared over both weeks in the 5% groups. With all meters, the interval missed the true -2.40 kWh.

**Cause.** A stage needed a change of over a tenth of the whole fleet, and devices with a new share kept their earlier group.

**Fix.** Stages are also computed from the file's meters. If a command that starts no stage gives 20 or more devices another positive share,
and chance explains their arms, they are unassigned.

**Test.** `test_regional_share_is_not_reported_with_the_earlier_groups` in `tests/reports/test_pilots.py`, which failed before the fix.

**Cost.** The report of the whole fleet leaves the reassigned label out. Fewer than 20 devices, or those reassigned on the last day, keep
their group, with a warning.

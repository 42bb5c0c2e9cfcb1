# savings-2: a pilot in a small label could not be reported

Found by the model tester of the `savings` area. It was a regression: after 400 of 4,400 devices went from 5% to 50%, their meters were
compared over both weeks in the 5% groups. With all meters, the interval missed the true -2.40 kWh.

**Cause.** A stage needed a change of over a tenth of the whole fleet, and devices with a new share kept their earlier group.

**Fix.** Stages are also computed from the file's meters. If a command that starts no stage gives 20 or more devices another random share,
and chance explains their arms, they are unassigned.

**Test.** `test_regional_share_is_not_reported_with_the_earlier_groups` in `tests/reports/test_pilots.py`, which failed before the fix.

**Cost.** The report of the whole fleet leaves the reassigned label out. Fewer than 20 devices, or those reassigned on the last day, keep
their group, with a warning.

**Failed attempt.** Leaving out a label that is raised to 1 turned +1.32 kWh into -0.48, `lower`, so such a label keeps its groups. If its
effect is large, it still biases the difference, so a control group that acts for over 1% of its time now gives `unreliable`
(`test_small_label_that_is_raised_to_one_makes_the_report_unreliable`). That limit counts hours, not energy.

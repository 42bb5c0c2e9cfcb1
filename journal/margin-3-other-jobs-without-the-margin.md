# margin-3: other jobs without the margin were accepted silently

**Found by** the model tester of the fixes of learning. `cluster init` accepted `fleet_weight = 10`, `algorithm = "unfiltered"`, and `simulator.ranges` that miss the fleet's declared options.

**Cause.** The check of [recorded-1](recorded-1-margin-without-ranges.md) only asked whether ranges exist.

**Fix.** It also refuses a `fleet_weight` above 1, `unfiltered` and such ranges, unless `requires_margin = false`.
At first, `unfiltered` caused only a warning, since existing scripts create such jobs. A script's warning goes unread, so it is now refused too.

**Test.** `test_job_whose_settings_void_the_margin_is_refused_unless_it_waives_it` in `tests/learning/test_margin.py`.

**Cost.** The next update of such a stored job needs the waiver.

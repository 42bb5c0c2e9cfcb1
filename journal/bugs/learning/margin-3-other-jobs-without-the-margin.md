# margin-3: other jobs without the margin were accepted silently

**Found by** the model tester of the fixes of learning. `cluster init` accepted `fleet_weight = 10`, `algorithm = "unfiltered"`, and `simulator.ranges` that miss the fleet's declared options.

**Cause.** The check of [recorded-1](recorded-1-margin-without-ranges.md) only asked whether ranges exist.

**Fix.** It also refuses a `fleet_weight` above 1 and such ranges, unless `requires_margin = false`.

**Open.** `unfiltered` causes only a warning, and `max_adversary_fraction = 0` none. We refused `unfiltered` in 5b0d6e6, and undid that: it broke all 16 programs that
testers had written against 0.6.0's clients, and the setting itself already states that no defence is wanted.

**Test.** `test_job_whose_settings_void_the_margin_is_refused_unless_it_waives_it` in `tests/learning/test_margin.py`.

**Cost.** The next update of such a stored job needs the waiver.

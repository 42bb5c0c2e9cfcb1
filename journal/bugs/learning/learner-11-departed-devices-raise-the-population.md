# learner-11: departed devices raised a pilot's population, and it paused for good

**Found by** the model tester of [the bound for slow fleets](../../decisions/fast-adversaries.md), which caused it. No release has it.
An honest pilot of 50 devices on default links lost 55% of them in minute 3. It committed 8 versions in two hours, against 123 before.

**Cause.** The first count had lowered the population to 24. The rows then counted as slow for a moment, and the distinct agents of 60 rounds raised it to 49, with those that had left. No later count was above 40% of that, so none was trusted.

**Fix.** The distinct agents raise the population, or set the first one, only up to the recent count divided by 0.6. And if they show that a slow fleet has shrunk, they are the count that is trusted. That pilot now has 125 versions.

| Option | A slow pilot that halves in minute 7: versions, against 131 before | Slow pilots under attack |
|---|---|---|
| Only the limit | 57 | The tests pass |
| The limit also on a population that does not rise, and the trusted count | 113 | 6 to 10 rounds over the bound |
| **The limit, and the trusted count** | 113 | No round over the bound |

**Test.** `test_slow_agents_that_left_before_the_first_count_cause_no_pause` fails without the fix.

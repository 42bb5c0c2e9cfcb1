# admin-2: One large penalty hid changed rewards from the code check

Found by the model tester of the `admin` area. With a terminal penalty of 1,000 and step rewards of 0.01, a replica whose code negated the step
reward was `serving`, and `training update` found no change.

**Cause.** The tolerance was relative to the largest reward of the whole probe.

**Fix.** It is also limited by the value itself, or by the median nonzero magnitude if that is larger. The first limit was too tight ([pilot-2](pilot-2-rounding-fails-code-check.md)).

**Test.** tests/coordinator/test_job.py::test_large_penalty_hides_no_change_of_the_other_rewards

**Cost.** None. The stored probe is unchanged.

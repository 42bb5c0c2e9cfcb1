# recorded-26: Three limits of the learner's tests were loosened (open)

Found by the project's earlier work. c323901 changed or removed them. Its parent, 2d9f9e8, had added the first two, and **both fail on 2d9f9e8 itself**.

## The rare group

The original required, under `reverse_rare_group` after 30 rounds, a gain above 0.8 with corrective steps, and below 0.3 without. That attack does not harm the control, which has 0.88 on 2d9f9e8 and 0.97 today.

**Failed attempt.** Under `oppose_rare_group`, the gain after 30 rounds is 0.79. The [step of 9c2a2c0](recorded-25-shifted-ranges-limit.md) raised it to 0.86, against -1.26 for the control. It caused [votes-1](votes-1-vote-weights-cause-rollbacks.md), and was reverted.
So the test again has 40 rounds, and requires only a positive gain and a negative control.

**Open.** The rare group is still learning at round 30, so the limit depends on the seed. Under `reverse_rare_group`, seeds 0 to 3 have 0.71 to 0.88. With 9c2a2c0, seed 0 fell from 0.88 to 0.798.
Twice the members' step reached 0.94 on all four, but oscillated with shifted ranges.
`test_only_corrective_steps_keep_most_of_a_rare_groups_gain` and `test_rare_group_has_most_of_its_gain_after_30_rounds_on_every_seed` are expected to fail.

## The theorem's bound

`bound < 0.07` fails in 9 of 18 cases, both on 2d9f9e8 and today. The test's simulator was one row of zeros. That gives the lowest drift limits, so the mean weight falls to 0.17, and the bound rises to 0.129.

The test now requires `bound < 0.07` with 128 simulator rows from the honest distribution. It keeps the cases with the zero row, with a bound below 0.135. In both, the error itself must be below 0.07; with the zero row it is at most 0.054.

**Open.** On the original inputs, 0.135 is a looser limit, so `test_bound_on_the_direction_error_is_small` keeps 0.07 as an expected failure.

## The optimizer's state (open)

It has 549 bytes against the original 512: 37, and 4 for each of 128 `retained_members`. `StepResult` documented "at most about 1 KB" then as now.
The 128 random indexes of 31 bits alone take 496 bytes, which leaves 15 for the format, a step count and four versions. Fewer or shorter indexes would change every seeded run on buildings, so no fix was tried.
The original form remains an expected failure in tests/known_issues/test_loosened_limits.py.

## In 0.8.0

The rare group has over 0.8 after 30 rounds on all eight seeds, and the state of that test is under 512 bytes. Both are normal tests in tests/learning/test_trusted_steps.py again, with their original limits.
Two expected failures remain: the control without corrective steps gains 0.97, where the original required under 0.3, and the bound with a zero row first fails at 0.071.

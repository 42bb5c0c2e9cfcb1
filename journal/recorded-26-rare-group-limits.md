# recorded-26: Three limits of the learner's tests were loosened (open)

Found by the project's earlier work. c323901 changed or removed them. Each original form was run once, and fails:

| Original limit | Measured |
|---|---|
| Under `reverse_rare_group`, the rare group's gain after 30 rounds is above 0.8 with corrective steps, and below 0.3 without | 0.88 with them, and 0.97 without |
| The theorem's bound is below 0.07 | Exceeded in 9 of 18 cases, with 0.071 to 0.122. The error stays within the bound in all 18 |
| The optimizer's state is below 512 bytes | 549 bytes: 37, and 4 for each of 128 `retained_members` |

In the first row only the control fails: that attack no longer harms a learner without corrective steps. Under the current test's attack,
`oppose_rare_group`, only a gain above 0 is required.

**Status.** No fix was tried. The looser tests remain, and the three original forms are expected failures in tests/known_issues/test_loosened_limits.py.

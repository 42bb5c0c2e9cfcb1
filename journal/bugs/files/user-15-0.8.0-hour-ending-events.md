# user-15 (0.8.0): Events listed by hour ending are refused

A model tester found it with a file of `date,hour_ending`.

**Cause.** Events need a `start`. The tariffs' rule, which takes the duration from the usual distance of two ends, would make daily events last 24 hours, so events need a rule of their own.

**Open.** No fix was attempted. Its expected failure is in tests/known_issues/test_input_files.py.

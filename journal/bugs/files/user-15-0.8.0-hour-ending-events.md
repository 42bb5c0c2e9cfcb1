# user-15 (0.8.0): Events listed by hour ending are refused

A model tester found it with a file of `date,hour_ending`.

**Cause.** Events need a `start`. The tariffs' rule, which takes the duration from the usual distance of two ends, would make daily events last 24 hours, so events need a rule of their own.

**Fix.** A file with `date` and `hour_ending`, and no start, lists single hours from 1 to 24. Any other end still needs a start.

**Test.** tests/envs/test_event_rows.py::test_events_may_be_listed_by_hour_ending, and the refusals after it.

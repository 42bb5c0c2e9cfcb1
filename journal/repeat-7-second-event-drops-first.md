# repeat-7: An update with only a day's second event drops its first

Found by a model tester. `event_kw` was +0.10, reliable and without a warning, and the truth was -0.25.

**Cause.** Since pilot-6, an update replaces the events of each day on which it has one.

**Fix.** Open. A corrected event and an added one give the same two calendars, so no rule is right for both. A warning is possible, and was not tried.
An update or a `--scenario` that lists both events gives the right result.

**Test.** tests/known_issues/test_reports.py::test_past_event_is_not_dropped_silently, as an expected failure

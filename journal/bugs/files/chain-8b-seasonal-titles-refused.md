# chain-8b: titles that name both seasons were refused

Found by a model tester. The fix of [manual-3](manual-3-ignored-file-statements.md) refused `Times: EST in winter and EDT in summer` and `Time zone: America/New_York (EST)` in July, which 0.6.0 reads correctly.

**Cause.** `find_seasonal_pairs` knew only adjacent abbreviations.

**Fix.** `in winter` or `in summer` may stand between the two. Accepting both names anywhere on a line caused [count-2](count-2-standard-time-read-as-daylight.md), so the second title is still refused, with the advice to set `time_zone`.

**Test.** `test_pair_of_seasonal_abbreviations_is_accepted` in tests/reports/test_meter_statements.py

**Open.** tests/known_issues/test_refused_titles.py has three titles that are still refused.

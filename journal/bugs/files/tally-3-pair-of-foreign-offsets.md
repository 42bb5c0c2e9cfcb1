# tally-3: a pair of foreign offsets was ignored

Found by a model tester. "Times are local (-08:00/-07:00)" was read as New York time, after the fix of [count-6](count-6-needless-refusals.md).

**Cause.** Every pair of offsets was skipped.

**Fix.** A pair is skipped only after a region's name, which then decides.

**Test.** `test_foreign_or_unknown_zone_in_a_title_is_refused` in tests/reports/test_meter_statements.py

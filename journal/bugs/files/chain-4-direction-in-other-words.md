# chain-4: a direction column with other words was ignored

Found by a model tester, with `rollout report`. A net meter's file had one row for each interval, with `Delivered` or `Received` under `Description`.
The true `energy_kwh` was +2.5, and the report gave -2.5 as reliable, in 7 of 7 spellings.

**Cause.** An unread column with a descriptive name was accepted unless a value had a known word. The fix of [manual-3](manual-3-ignored-file-statements.md) had only added two words.

**Fix.** `find_channel_columns` needs no list of words: it refuses an unread column that has 2 to 8 values within one meter. Notes, events and tariff periods are exempt, unless a value has the word `export` or `generation`.

**Test.** tests/reports/test_channel_columns.py. Its 12 refusals fail without the fix.

**Cost.** A file with a varying unread column is scanned once more. A harmless one, such as `Source` with `Actual` and `Estimated`, needs `ignored_columns`.

# writes-1 (0.8.0): a refused file of over 100,000 devices still enrolled about 9,000 of them

Found by a model tester of the [pipeline](../../decisions/bulk-write-pipeline.md), before its release. It needed no fault, only a bad row in the first batch.

**Cause.** The check before the first write skips the first batch, because that batch's refusal commits nothing. The pipeline sent the second batch beside it.

**Fix.** `map_concurrently` runs its first call alone.

**Cost.** One batch's time.

**Test.** `test_refused_file_commits_nothing_wherever_its_bad_row_is`.

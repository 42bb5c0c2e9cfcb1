# tools-5: a second restore ignored the first one

**Found by** the model tester of the operator's tools.

**How it showed.** A backup was restored again, with exit code 0, while its first restore ran at the same addresses.

**Cause.** Each restore has a new authority, and another authority's certificate counted as a stopped replica.

**Fix.** That of [recorded-14](recorded-14-gaps-in-the-check-for-an-original.md).

**Test.** `tests/cluster/test_running_original.py`, case `hosts`. The tester's script passes.

**Cost.** None beyond that fix's.

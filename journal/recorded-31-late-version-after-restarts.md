# recorded-31: a late first version after repeated restarts (open)

**Found by.** The project's earlier work.

**How it showed.** It took 34 to 45 s against a goal of 30 s; see [the measurements](late-versions.md).

**Cause.** Unknown. The experiment takes half an hour, and was not repeated.

**Fix.** None.

**Test.** `tests/known_issues/test_availability.py` runs that experiment with `--runxfail`. That test has not been run.

# pilot-7: `rollout show` and `rollout set` failed under a memory limit of 250 MB

Found by a model tester, as a regression of recorded-5.

**Cause.** Every `rollout` command loaded SciPy's OpenBLAS and reserved its buffer, although only `rollout report` uses it.

**Fix.** Only `rollout report` does so. That alone left the other commands loading the library without a trial allocation, which can hang: they
imported it through `ReportedFault`. That class has moved to `device_reports.py`. `rollout show` now starts at all 12 limits from 150 to 260 MB.

**Test.** tests/cli/test_memory_limit.py::test_rollout_stop_loads_no_scipy_blas_under_a_memory_limit

**Cost.** None.

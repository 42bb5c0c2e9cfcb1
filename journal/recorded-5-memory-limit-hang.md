# recorded-5: commands hang under a memory limit (open)

**Found by.** The project's earlier work.

**How it showed.** Reproduced with `simulate` on a small `valve.toml`: of 11 values of `ulimit -v` from 120 to 420 MB, it hung at
180, 300 and 330 MB. At 390 and 420 MB it ended with the traceback of `can't start new thread`. `rollout report` was not tried.

**Cause.** Two stack dumps end in SciPy's OpenBLAS: while it loads, and in `cholesky`. It apparently repeats a failed allocation
without end.

**Fix.** None.

**Test.** `tests/known_issues/test_availability.py`, as an expected failure.

**Attempts and alternatives.** Checking for free address space before the import would cover only the first case, and was not
built.

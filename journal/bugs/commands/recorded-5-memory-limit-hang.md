# recorded-5: commands hung under a memory limit

**Found by.** The project's earlier work.

**How it showed.** `simulate` on a small `valve.toml` hung at 10 of 31 values of `ulimit -v` from 100 to 550 MB, and ended with the traceback
of `can't start new thread` at 4. `rollout report` hung from 164 to 188 MB.

**Cause.** SciPy's OpenBLAS 0.3.30 retries a failed allocation without end: while it loads, and at the first call that needs its buffer.
NumPy's copy, 0.3.31, exits instead.

**Fix.** Under a limit, a process loads the library and makes it allocate its reusable buffer before any thread starts, each after a trial
allocation. `simulate`, `fleet`, `demo`, `policy`, `rollout` and `bench` do so, as do the simulation's workers. A thread that cannot start is
reported as a lack of memory. The first version missed the report's child process, which then hung at 7 limits from 325 to 425 MB.
`simulate` hung at none of 52 limits from 140 to 599 MB.

**Test.** `tests/cli/test_memory_limit.py`.

**Cost.** Under a limit, these commands need 32 MB for the buffer even if they never use it.

**The segmentation fault.** At 2 of the 52 limits `simulate` ended with SIGSEGV in a NumPy operation. In a reduced case, gdb shows that NumPy 2.4.6's
`npyiter_allocate_buffers` reports a failed allocation without holding the global interpreter lock. No newer NumPy was available for Python 3.11.
Under a limit, `simulate` now runs in a forked child, and the parent reports its SIGSEGV as a lack of memory, with exit code 1.
`test_failed_allocation_of_a_ufunc_buffer_is_reported` exhausts the heap before such an operation.
Of 50 limits from 230 to 377 MB, none gave SIGSEGV (one before), and one gave an import traceback (none before). The lowest sufficient one rose from 338 to 353 MB.

**Limits.** NumPy still crashes in the child, and under a limit a SIGSEGV with another cause gets the same message. Two threads that call SciPy's
OpenBLAS at the same time need a second buffer, which is not reserved.

**The other commands.** Every command except `replica` now has that child process. systemd accepts notifications only from the process that it started, and a supervisor leaves
the numerical work to children that it restarts. The test fails for `policy`, `agents` and `backup` without this change. A SIGINT that a program sends to the whole process group reaches the child twice.

Under a limit of 40 GB, `cluster up`, `status` and `down`, `agents enrol`, `rollout set`, `versions list`, `backup create` and `dashboard` worked. Under 8 GB, etcd itself fails with `cannot allocate memory`.

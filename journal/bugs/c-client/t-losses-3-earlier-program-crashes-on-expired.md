# t-losses-3: The C program of 0.8.0 crashes on a state that has `EXPIRED` (open)

Found by a model tester, in 2 of 2 runs. After a downgrade of the firmware, the repeated `submit` ended with SIGSEGV. After `APPLIED`, it printed the outcome.

**Cause.** The state stores outcome code 8, and `print_outcome` of 0.8.0 has 7 names.

**Open.** The state and its history could store `STALE` and a separate flag. That changes both formats, and was not tried.

**Test.** None: it needs a build of that release's program.

# field-10: Under a memory limit, `simulate` lost its result at one SIGINT, or ignored signals

Found by a model tester, as a regression of [recorded-5](../commands/recorded-5-memory-limit-hang.md). One SIGINT to the process group ended it without a report in 3 of 4 runs.
SIGINT and SIGTERM from outside the PID namespace had no effect.

**Cause.** The child received a group's signal twice, directly and through its parent, and took the second for a request to discard the result.
The parent took `si_pid` 0 for a terminal's signal, which it does not forward.

**Fix.** The parent recognizes a terminal's signal by `si_code`. Under a limit, the run ignores further signals for 1 s after one.
A process group of its own for the child was rejected without a trial: Ctrl-Z would not stop it, and systemd signals every process anyway.

**Test.** `test_signal_without_a_sender_pid_is_forwarded` and `test_duplicate_sigint_under_a_memory_limit_keeps_the_result` in tests/cli/test_memory_limit.py.

**Cost.** Under a limit, a second Ctrl-C discards the result only 1 s after the first.

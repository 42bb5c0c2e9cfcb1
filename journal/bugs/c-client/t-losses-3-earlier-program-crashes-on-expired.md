# t-losses-3: The C program of 0.8.0 crashes on a state that has `EXPIRED`

Found by a model tester, in 2 of 2 runs. After a downgrade of the firmware, the repeated `submit` ended with SIGSEGV. After `APPLIED`, it printed the outcome.

**Cause.** The state stores outcome code 8, and `print_outcome` of 0.8.0 has 7 names.

**Fix.** `session` and `history` store `STALE`, which 0.8.0 also gets from the cluster. The new record `expired` lists the sequence numbers of those outcomes, and is saved before them.
A flag in the outcome's value was rejected, because 0.8.0 prints that value as a version. Firmware that saves `fg_client_state` itself stores the code that it is given.

**Cost.** One more write when an expired outcome arrives or moves in the history. If `expired` is damaged, the repeated command prints `STALE`.

**Test.** `tests/c_client/test_downgrade.py` builds the program of 0.8.0. The protocol vectors now have a request with `ACCEPTS_EXPIRED`, and a reply with `EXPIRED`.

# reading-1: the verification's sum overflowed

**Found by.** The model tester of the code review, by reading.

**How it showed.** Reproduced with a crafted archive whose `decision_bitmaps` is a view of 2.27 billion rows with the largest
possible term and the right checksum. 0.6.0 raised `DamagedArchiveError: the archive is unreadable: integer overflow` after 634 s.

**Cause.** SQLite's `sum` fails at 2**63, which ordinary terms reach after about nine billion decisions.

**Fix.** Both queries sum the 16-bit halves of each term, and Python combines them. That needs 2**47 rows to overflow. The crafted
archive now passes.

**Test.** `tests/cluster/test_archive_checks.py::test_sums_of_an_intact_archive_do_not_overflow` gives `sum` a lower limit. It
fails on 0.6.0.

**Cost.** Each term is computed twice. The crafted archive, which has nothing else to verify, took 1,459 s on a heavily loaded
machine.

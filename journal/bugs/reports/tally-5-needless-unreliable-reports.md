# tally-5: two costs of the fixes of count-1 and count-3

Found by a model tester.

**Fixed.** "Usage in Wh, 60-minute intervals" was refused, because 60 counted as an amount. A duration no longer does. The test is in tests/config/test_title_units.py.

**Kept.** A solar meter with two channels whose export omits rows of 0 has many missing readings, so its report is `unreliable`. Reading them as 0 caused [count-1](../files/count-1-missing-import-read-as-zero.md). Export the zeros.

# user-13 (0.8.0): Two services of one account are refused

A model tester found it with joined Green Button files. The error advised a `select` that has no column.

**Cause.** The account's number is the meter's name.

**Open.** The error now also advises keeping one service of each account. Naming meters by their service would change the names that users' `--meter-names` files have. Its expected failure is in tests/known_issues/test_input_files.py.

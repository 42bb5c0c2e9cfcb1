# user-13 (0.8.0): Two services of one account are refused

A model tester found it with joined Green Button files. The error advised a `select` that has no column.

**Cause.** The account's number was the meter's name.

**Fix.** Rows belong to the last account and service above them. Naming every meter by both would break users' `--meter-names` files, so only an account with several services has names such as `0123/Service 2`.

**Cost.** Two services of one account with disjoint times were one meter, and are now two.

**Test.** `test_only_an_account_with_several_services_has_a_meter_for_each` in tests/reports/test_meter_file.py.

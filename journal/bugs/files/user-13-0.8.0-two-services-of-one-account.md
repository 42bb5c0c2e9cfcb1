# user-13 (0.8.0): Two services of one account are refused

A model tester found it with joined Green Button files. The error advised a `select` that has no column.

**Cause.** The account's number was the meter's name.

**Fix.** Rows belong to the last account and service above them. Naming every meter by both would break users' `--meter-names` files, so only an account with simultaneous services has names such as `0123/Service 2`.

The first version also split services with disjoint times, which silently dropped a device whose service ID had changed, and cut the first title's value at a comma. A model tester found both. The second version compared the services' time ranges, and another tester split a meter with a shared boundary day, and with the repeated hour of daylight saving.
Now an account is split only if its readings conflict, which 0.8.0 refused. So no file that it read can change.

**Test.** `test_only_an_account_with_several_services_has_a_meter_for_each` in tests/reports/test_meter_file.py.

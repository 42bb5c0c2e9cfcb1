# restore-9 (0.8.0): `--take-over --gateway-workers N` moves the cluster to loopback ports

Found by a model tester. The command exited with 0, and the repository recorded the new addresses.

**Cause.** Any of four options replaced all addresses with the defaults of a new cluster.

**Fix.** `AddressOptions` takes each omitted value from the old cluster.

**Cost.** `--hosts` alone now keeps the old base port and worker count, where it chose 7400 and 1.

**Test.** `test_takeover_changes_only_the_addresses_that_an_option_names` in tests/deployment/restore/test_from_repository.py.

"""A local cluster under recorded load, for the failover benchmark and the fault tests."""

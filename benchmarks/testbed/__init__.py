"""A local cluster with hostile clients and impaired links, for the benchmarks and the fault tests."""

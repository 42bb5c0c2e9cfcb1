"""Benchmarks, run by `fleetgrad bench NAME`."""

"""What the benchmarks of real controllers share."""

"""Load generation for the `ingest`, `round` and `scale` benchmarks."""

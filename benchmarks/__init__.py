"""Benchmarks that run only in a checkout."""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # as the `fleetgrad` command does

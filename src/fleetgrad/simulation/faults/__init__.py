"""Fault injection: into real processes, and into a deterministic model in `model`."""

"""Fault injection: into real processes in `live`, and into a deterministic model in `model`."""

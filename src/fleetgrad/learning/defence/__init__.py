"""Limits what adversaries can do to a step. docs/algorithm.md has the theorem."""

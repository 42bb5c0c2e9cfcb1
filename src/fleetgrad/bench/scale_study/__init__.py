"""Millions of lightweight devices, for `bench scale`."""

"""Gradient estimation, filtering, aggregation and policy steps."""

"""Validating an operator's change, and planning its entry."""

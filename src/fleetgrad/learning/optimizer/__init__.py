"""Turns an aggregate of gradients into a change of the active block."""

"""Simulated fleets, links, attacks and faults."""

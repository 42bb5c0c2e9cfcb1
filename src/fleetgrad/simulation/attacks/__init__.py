"""Faults and attacks of simulated controllers."""

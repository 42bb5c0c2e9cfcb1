"""Faults in a cluster of real processes under load. Run `python -m fleetgrad.simulation.faults.live`."""

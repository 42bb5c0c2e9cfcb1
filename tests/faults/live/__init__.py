"""Faults in a cluster of real processes under load. Run `python -m tests.faults.live`."""

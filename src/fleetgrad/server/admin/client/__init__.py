"""The parts of `AdminClient`, which run on an operator's machine."""

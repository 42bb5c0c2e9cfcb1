"""The errors that the command line reports as a message, without a traceback."""


class FleetgradError(Exception):
    """Base class of every expected failure."""


class InputError(FleetgradError, ValueError):
    """A file, option or argument is invalid. The message names the field and its value."""

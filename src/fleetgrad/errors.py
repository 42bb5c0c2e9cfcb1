"""The errors that the command line reports as a message, without a traceback."""


class FleetgradError(Exception):
    """Base class of every expected failure."""

    exit_status = 1


class InputError(FleetgradError, ValueError):
    """A file, option or argument is invalid. The message names the field and its value."""


class UnconfirmedChangeError(FleetgradError):
    """A change is committed and in effect, but the repository is not known to hold it."""

    exit_status = 3

    def __init__(self, cause: str) -> None:
        super().__init__(cause)
        self.cause = cause

    def __str__(self) -> str:
        return (
            "the change is in effect, but is not yet in the repository, so a restore would lose it: "
            f"{self.cause}. The upload continues by itself; see `fleetgrad cluster status`"
        )

"""The failures of a repository."""

from fleetgrad.errors import FleetgradError, InputError


class RepositoryError(FleetgradError):
    """Base class."""


class UnreachableRepositoryError(RepositoryError):
    """The store failed, or does not hold the repository. A write may still have succeeded."""


class ReplacedRepositoryError(UnreachableRepositoryError):
    """The store holds another repository."""


class DamagedRepositoryError(RepositoryError):
    """An object is missing, or fails its verification."""

    def __init__(self, url: str, key: str, problem: str) -> None:
        super().__init__(f"object {key} of repository={url} {problem}")
        self.key = key


class FencedError(RepositoryError):
    """Another cluster writes the repository."""


class UsedStoreError(InputError):
    """A new repository's store is not empty."""

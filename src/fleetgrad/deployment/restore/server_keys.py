"""Finding the server key with which a log ends.

Invariant: a restore never continues with a key that the log has replaced, since that key may have leaked.
"""

import contextlib
from collections.abc import Iterable

from fleetgrad.coordinator.entries import RepositoryLink
from fleetgrad.coordinator.keys import hash_server_key, open_secrets
from fleetgrad.coordinator.state import State
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.repository.errors import RepositoryError
from fleetgrad.repository.keys import unseal_secret, unwrap_data_key
from fleetgrad.repository.log import Repository, open_linked_repository, open_repository
from fleetgrad.repository.stores import open_store


class RestoreKeys:
    """The keys of a backup or a fence, and the later ones that `recovery_key` unseals from the log."""

    def __init__(self, private_keys: Iterable[bytes], recovery_key: bytes | None = None) -> None:
        self._private_keys = list(private_keys)
        self._recovery_key = recovery_key

    def _find_link_key(self, link: RepositoryLink) -> bytes | None:
        for private_key in self._private_keys:
            with contextlib.suppress(InputError):
                unwrap_data_key(link.wrapped_data_key, [private_key], link.url)
                return private_key
        return None

    def find_current_key(self, state: State) -> bytes | None:
        if (keys := state.keys) is None:  # only a restore replaces the key, and it wraps a new link with it
            link_key = self._find_link_key(state.repository) if state.repository else None
            return link_key or self._private_keys[0]
        if self._recovery_key and keys.sealed_private_key:
            with contextlib.suppress(InputError):  # a later repository has another recovery key
                self._private_keys.append(unseal_secret(keys.sealed_private_key, self._recovery_key, ""))
        return next((key for key in self._private_keys if hash_server_key(key) == keys.current.digest), None)

    def get_current_key(self, state: State) -> bytes:
        if (private_key := self.find_current_key(state)) is None:
            assert state.keys is not None
            advice = "pass its recovery key as --recovery-key, " * (self._recovery_key is None)
            raise InputError(
                f"the cluster replaced this server key, which may have leaked, by generation="
                f"{state.keys.current.generation}; {advice}restore from a later backup or the repository, or "
                "pass --replace-server-key"
            )
        return private_key

    def open_repository(self, link: RepositoryLink, state: State | None) -> Repository:
        """One that was created after a replacement may have another recovery key than that entry."""
        store, recovery_key = open_store(link.url), self._recovery_key
        try:
            return open_linked_repository(store, link, *self.list_keys(state))
        except InputError as error:
            if not recovery_key or derive_public_key(recovery_key) != link.recovery_public_key:
                raise RepositoryError(
                    f"{error}; if the cluster has replaced the backup's key, pass the recovery key of that "
                    "repository as --recovery-key"
                ) from error
        repository = open_repository(store, recovery_key)
        secrets = repository.read_secrets(recovery_key, head=repository.find_intact_head())
        self._private_keys.append(secrets.server_private_key)
        return repository

    def open_url(self, url: str) -> Repository | None:
        """Return whichever repository is at `url`, or None unless the recovery key opens it."""
        with contextlib.suppress(InputError):
            if self._recovery_key:
                return open_repository(open_store(url), self._recovery_key)
        return None

    def list_keys(self, state: State | None) -> list[bytes]:
        """Return every key that may wrap the data key of one of the log's repositories."""
        private_key = self.find_current_key(state) if state else None
        earlier_keys = open_secrets(state, private_key).earlier_private_keys if state and private_key else ()
        return list(dict.fromkeys((*earlier_keys, *self._private_keys)))

"""The server keys that a replica holds: the one in its credentials, and later ones in its data directory.

Invariant: a process uses a key only if the log names its digest, and answers nothing from a log that has
replaced it. A replica that lacks the current key serves no device until it has copied that key from a peer.
"""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable
from pathlib import Path

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.coordinator.entries import KeyGeneration
from fleetgrad.coordinator.keys import hash_server_key, open_secrets
from fleetgrad.coordinator.state import State
from fleetgrad.errors import FleetgradError
from fleetgrad.server.files import write_file_durably
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.heartbeat import Heartbeat, send_heartbeats
from fleetgrad.server.tls import load_server_private_key

KEY_DIRECTORY_NAME = "server-keys"
_POLL_SECONDS = 0.1

logger = logging.getLogger(__name__)


class MissingKeyError(FleetgradError):
    def __init__(self, key: KeyGeneration) -> None:
        super().__init__(
            f"the replica has not yet copied the server key of generation={key.generation} from a peer"
        )


def save_key(config: ReplicaConfig, private_key: bytes) -> None:
    write_file_durably(config.data_path / KEY_DIRECTORY_NAME / hash_server_key(private_key), private_key)


def read_key_file(directory: Path, digest: str) -> bytes | None:
    """Return None if the key is absent from `directory`, or damaged."""
    with contextlib.suppress(OSError, ValueError):
        if hash_server_key(private_key := (directory / KEY_DIRECTORY_NAME / digest).read_bytes()) == digest:
            return private_key
    return None


def read_key_files(directory: Path) -> list[bytes]:
    keys = (read_key_file(directory, path.name) for path in (directory / KEY_DIRECTORY_NAME).glob("*"))
    return list(filter(None, keys))


def find_key(config: ReplicaConfig, digest: str) -> bytes | None:
    first_key = load_server_private_key(config)
    return first_key if hash_server_key(first_key) == digest else read_key_file(config.data_path, digest)


def load_key(config: ReplicaConfig, key: KeyGeneration) -> bytes:
    if (private_key := find_key(config, key.digest)) is None:
        raise MissingKeyError(key)
    return private_key


def load_current_key(config: ReplicaConfig, state: State) -> bytes:
    """Raises MissingKeyError."""
    return load_key(config, state.keys.current) if state.keys else load_server_private_key(config)


def list_repository_keys(config: ReplicaConfig, state: State) -> list[bytes]:
    """Return every available key that may wrap the data key of one of the log's repositories."""
    private_keys = [load_server_private_key(config)]
    with contextlib.suppress(MissingKeyError):
        private_key = load_current_key(config, state)
        private_keys += [private_key, *open_secrets(state, private_key).earlier_private_keys]
    return private_keys


def get_key_table_path(config: ReplicaConfig, key: KeyGeneration | None) -> Path:
    """Each key has its own table of session keys, so that the next one can be filled in advance."""
    path = config.session_keys_path
    return path.with_name(f"{path.name}-{key.digest}") if key and key.generation else path


async def wait_for_current_key(config: ReplicaConfig, follower: ArchiveFollower) -> bytes:
    """Return the key of `follower.state`. Meanwhile, heartbeats report the cause of the delay."""
    heartbeat = Heartbeat()
    heartbeats = asyncio.create_task(send_heartbeats(lambda: heartbeat))
    try:
        while True:
            try:
                return load_current_key(config, follower.state)
            except MissingKeyError as error:
                heartbeat = Heartbeat(problem=str(error))
            await asyncio.sleep(_POLL_SECONDS)
            follower.refresh_state()
    finally:
        heartbeats.cancel()


def exit_at_replacement(follower: ArchiveFollower, before_exit: Callable[[], None] = lambda: None) -> None:
    """End the process as soon as `follower` reads a replacement. The supervisor starts it with the new key.

    No session, submission or cached draw of the old key then remains. Call it after setting `on_change`.
    """
    key_index, on_change = follower.state.key_index, follower.on_change

    def check_key() -> None:
        if follower.state.key_index != key_index:
            logger.info(
                "restarting, because the entry at index=%d replaced the key", follower.state.key_index
            )
            try:
                before_exit()
            finally:
                os._exit(0)  # with an exception, other tasks could still answer from the new state
        on_change()

    follower.on_change = check_key

"""The hidden directory in which a new cluster is written, before its rename to the cluster directory.

Invariant: until that rename, the repository has no entry, and each of its keys follows from the staged
recovery key. That key outlives an interrupted command, so a repetition continues the same repository. The
rename takes the key along, so no later cluster can.
"""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from fleetgrad.config.replica import ClusterLayout
from fleetgrad.coordinator.entries import RepositoryLink
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.repository import keys
from fleetgrad.repository.objects import Deployment, Secrets
from fleetgrad.server.files import (
    create_directory_durably,
    sync_path,
    try_lock_directory,
    write_file_durably,
)
from fleetgrad.server.repository_setup import create_cluster_repository


class StagedCluster:
    def __init__(self, layout: ClusterLayout, final_directory: Path) -> None:
        self.layout = layout
        self._final_directory = final_directory
        self.uses_recovery_key = False
        path = layout.recovery_key_path
        self._recovery_key = keys.read_recovery_key(path) if path.exists() else keys.create_recovery_key()

    def derive_server_key(self) -> bytes:
        return keys.derive_server_key(self._recovery_key)

    def create_repository(
        self, url: str | None, server_private_key: bytes, deployment: Deployment
    ) -> RepositoryLink:
        path = self.layout.recovery_key_path
        is_repeated, self.uses_recovery_key = path.exists(), True
        write_file_durably(path, keys.encode_recovery_key(self._recovery_key))
        public_key, secrets = derive_public_key(self._recovery_key), Secrets(server_private_key)
        try:
            return create_cluster_repository(
                url, self._final_directory, public_key, secrets, deployment, seed=b"new cluster"
            )
        except InputError:  # the store was refused, so no repetition needs the key
            if not is_repeated:
                path.unlink()
            raise


def _remove_contents(directory: Path, kept_path: Path) -> None:
    for path in directory.iterdir():
        if kept_path.parent == path:
            _remove_contents(path, kept_path)
        elif path.is_dir():
            shutil.rmtree(path)
        elif path != kept_path:
            path.unlink()


def _check_is_empty(directory: Path) -> None:
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"directory={directory} is not empty; a cluster is never overwritten")


@contextlib.contextmanager
def stage_cluster(directory: Path) -> Iterator[StagedCluster]:
    """Rename the staged files to `directory` at the end of the block, unless it raises."""
    _check_is_empty(directory)
    layout = ClusterLayout(directory.with_name(f".{directory.name}.partial"))
    create_directory_durably(directory.parent, 0o777)
    create_directory_durably(layout.directory)
    with try_lock_directory(layout.directory) as lock:
        if lock is None:
            raise InputError(f"another command is creating directory={directory}")
        _check_is_empty(directory)  # the previous holder of the lock may have renamed the locked directory
        try:
            _remove_contents(layout.directory, layout.recovery_key_path)
            yield (staging := StagedCluster(layout, directory))
            if not staging.uses_recovery_key:  # a takeover must not inherit the key of a failed fork
                layout.recovery_key_path.unlink(missing_ok=True)
            layout.directory.rename(directory)
        except BaseException:
            _remove_contents(layout.directory, layout.recovery_key_path)
            if not layout.recovery_key_path.exists():
                shutil.rmtree(layout.directory)
            raise
    sync_path(directory.parent)

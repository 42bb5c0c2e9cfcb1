"""Keeping the data of other clusters out of a replica, before any of its processes starts.

A new or restored replica directory may be copied over that of an earlier cluster on the same host.
"""

import logging
import time
from collections.abc import Sequence
from pathlib import Path

from fleetgrad.config.replica import INITIAL_ARCHIVE_NAME, ReplicaConfig
from fleetgrad.errors import InputError
from fleetgrad.server.archiver.verification import remove_database
from fleetgrad.server.files import create_directory_durably, sync_path
from fleetgrad.server.supervisor.markers import MarkerStore
from fleetgrad.storage.cluster_id import read_cluster_id, read_initial_cluster_id

logger = logging.getLogger(__name__)


def create_foreign_data_error(config: ReplicaConfig, evidence: str) -> InputError:
    return InputError(
        f"data_directory={config.data_path} has data of another cluster: {evidence}; rename that directory, "
        f"copy all of {config.name} from the current cluster's directory again, and start it "
        "(docs/recovery.md)"
    )


def _move_paths(paths: Sequence[Path], directory: Path) -> None:
    """Move the existing `paths` in order, each durably. The data directory itself may be a mount point."""
    for path in filter(Path.exists, paths):
        create_directory_durably(directory)
        path.rename(directory / path.name)
        sync_path(directory)
        sync_path(path.parent)
        logger.warning("moved %s to %s, since it does not belong to this replica", path, directory)


def _install_initial_archive(config: ReplicaConfig) -> None:
    """An existing archive of this cluster continues the initial one, so it is kept."""
    if config.archive_path.exists():
        config.initial_archive_path.unlink()
        return
    create_directory_durably(config.archive_path.parent)
    remove_database(config.archive_path)
    sync_path(config.initial_archive_path)
    sync_path(config.initial_archive_path.rename(config.archive_path).parent)


def prepare_data_directory(config: ReplicaConfig) -> str:
    """Set another cluster's data aside, and install the initial archive. Repeatable after a crash.

    Returns:
        The ID of the cluster. It is empty only if `config` has none and the data directory shows none.

    Raises:
        InputError: The data belongs to another cluster, and nothing is there to replace it.
    """
    owner = MarkerStore(config).read_owner()
    data_id = (owner.cluster_id if owner else "") or read_cluster_id(config.archive_path)
    initial_paths = sorted(config.data_path.glob(INITIAL_ARCHIVE_NAME.format(cluster_id="*")))
    if config.initial_archive_path in initial_paths:
        foreign_paths = [path for path in initial_paths if path != config.initial_archive_path]
        if data_id != config.cluster_id:
            # The archive and the marker identify the others, so they move last.
            foreign_paths += [config.etcd_gate_path, config.etcd_path]
            foreign_paths += [*config.data_path.glob("devices-*"), *config.data_path.glob("*-reports")]
            foreign_paths += [config.releases_path, config.archive_path.parent, config.marker_path]
        _move_paths(foreign_paths, config.data_path / f"other-cluster-{time.time_ns()}")
        _install_initial_archive(config)
        return config.cluster_id
    if initial_paths:
        raise create_foreign_data_error(
            config, f"it has {initial_paths[0].name}, but replica.toml has cluster_id={config.cluster_id!r}"
        )
    if config.cluster_id:
        if (owner or data_id) and data_id != config.cluster_id:
            raise create_foreign_data_error(
                config, f"it has cluster_id={data_id!r}, but replica.toml has {config.cluster_id!r}"
            )
    elif (initial_id := read_initial_cluster_id(config.archive_path)) not in ("", data_id):
        raise create_foreign_data_error(
            config, f"the archive of cluster_id={initial_id!r} was copied among that cluster's files"
        )
    return config.cluster_id or data_id

"""Finding causes of an etcd failure other than its directory, so that a valid log is not discarded."""

import asyncio
import contextlib
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path

import aiohttp
from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.errors import FleetgradError
from fleetgrad.parent_death import create_parent_death_hook
from fleetgrad.server.connections import create_etcd_client
from fleetgrad.server.sockets import LOOPBACK_HOST, bind_socket
from fleetgrad.server.supervisor.etcd_command import build_etcd_command, build_etcd_environment
from fleetgrad.server.supervisor.reconciler import format_peer_url
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport
from fleetgrad.storage.etcd_binary import SUPPORTED_MINOR_VERSIONS, read_minor_version
from fleetgrad.storage.etcd_client import REQUEST_TIMEOUT_SECONDS, EtcdError
from fleetgrad.storage.etcd_wal import SEGMENT_BYTES

_MIN_FREE_BYTES = 2 * SEGMENT_BYTES + 16_000_000  # etcd preallocates the current and the next segment.
_TRIAL_TIMEOUT_SECONDS = 15.0
_TRIAL_POLL_SECONDS = 0.05


def find_missing_resource(config: ReplicaConfig) -> str:
    """Return which disk space or port etcd lacks, or an empty string."""
    free_bytes = shutil.disk_usage(config.data_path).free
    if free_bytes < _MIN_FREE_BYTES:
        return (
            f"the disk is full: free_bytes={free_bytes} in {config.data_path}; etcd needs {_MIN_FREE_BYTES}"
        )
    for port in (config.address.etcd_client_port, config.address.etcd_peer_port):
        try:
            bind_socket(config.listen_host, port).close()
        except FleetgradError as error:
            return f"etcd {error}"
    return ""


async def fetch_cluster_version(session: aiohttp.ClientSession, peer_url: str) -> str | None:
    """Return a version such as "3.5.0", or "not_decided", or None if the member does not answer.

    etcd serves its peer port as soon as it has loaded its files, and its client port only with a quorum.
    """
    try:
        async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS), session.get(f"{peer_url}/version") as response:
            return str((await response.json())["etcdcluster"])
    except (aiohttp.ClientError, OSError):
        return None


async def find_version_conflict(
    binary: Path, config: ReplicaConfig, session: aiohttp.ClientSession, peers: Sequence[ReplicaReport]
) -> str:
    """Return why the peers' etcd cluster does not admit `binary`, or an empty string.

    A cluster has the lowest minor version of its members, never lowers it, and admits that one and the next.
    """
    running_names = {peer.name for peer in peers if peer.has_quorum} or {
        peer.name for peer in peers if peer.etcd_role is not EtcdRole.STOPPED
    }
    urls = [format_peer_url(peer) for peer in config.peers if peer.name in running_names]
    versions = await asyncio.gather(*(fetch_cluster_version(session, url) for url in urls))
    own_minor = await asyncio.to_thread(read_minor_version, binary)
    cluster_minor = max((m for m in SUPPORTED_MINOR_VERSIONS if f"3.{m}.0" in versions), default=own_minor)
    if own_minor in (cluster_minor, cluster_minor + 1):
        return ""
    return (
        f"{binary} is etcd 3.{own_minor}, which cannot join a cluster of etcd 3.{cluster_minor}; "
        f"put etcd 3.{cluster_minor} on PATH and restart this replica"
    )


async def find_installation_fault(binary: Path, config: ReplicaConfig, session: aiohttp.ClientSession) -> str:
    """Run a new cluster of one member on loopback. Return why it commits nothing, or an empty string."""
    with bind_socket(LOOPBACK_HOST, 0) as client_socket, bind_socket(LOOPBACK_HOST, 0) as peer_socket:
        address = replace(
            config.address,
            host=LOOPBACK_HOST,
            etcd_client_port=client_socket.getsockname()[1],
            etcd_peer_port=peer_socket.getsockname()[1],
        )
    trial = replace(
        config,
        listen_host=LOOPBACK_HOST,
        replicas=(address, *config.peers),
        data_directory=str(config.data_path / "etcd-trial"),
        election_timeout_ms=100,
    )
    shutil.rmtree(trial.data_path, ignore_errors=True)
    command = build_etcd_command(binary, trial, "new", {config.name: format_peer_url(address)})
    process = subprocess.Popen(command, env=build_etcd_environment(), preexec_fn=create_parent_death_hook())
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_TRIAL_TIMEOUT_SECONDS):
                while process.poll() is None:
                    await asyncio.sleep(_TRIAL_POLL_SECONDS)
                    with contextlib.suppress(EtcdError):
                        await create_etcd_client(address, session).confirm_revision(REQUEST_TIMEOUT_SECONDS)
                        return ""
    finally:
        process.kill()
        process.wait()
        shutil.rmtree(trial.data_path, ignore_errors=True)
    return f"{binary} fails with an empty directory too, so its log is kept; see the replica's log"

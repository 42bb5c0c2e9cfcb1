"""Rejoining while the host name of another etcd member does not resolve.

A joining etcd exits unless it resolves the URL of every member. So a member that is out of service gets a
placeholder URL without a host, and gets its own URL back when it runs again. It stays a voter throughout.
"""

import asyncio
import logging
from collections.abc import Sequence
from urllib.parse import urlsplit

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.errors import FleetgradError
from fleetgrad.server.supervisor.membership import format_peer_url
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport
from fleetgrad.storage.etcd_client import EtcdClient

logger = logging.getLogger(__name__)


def _format_placeholder_url(name: str) -> str:
    return f"unix://unresolved-{name}:0"


def _may_be_in_service(name: str, peers: Sequence[ReplicaReport]) -> bool:
    if report := next((peer for peer in peers if peer.name == name), None):
        return report.has_quorum
    return any(name in peer.peer_disk_ids for peer in peers)


async def replace_unresolvable_urls(
    etcd: EtcdClient, config: ReplicaConfig, peers: Sequence[ReplicaReport]
) -> None:
    """Raises FleetgradError if such a member may be in service: the quorum could depend on its URL."""
    for member in await etcd.list_members():
        url = urlsplit(member.peer_urls[0])
        if url.scheme != "https" or member.is_learner or member.name not in (p.name for p in config.peers):
            continue
        try:
            await asyncio.get_running_loop().getaddrinfo(url.hostname, url.port)
        except OSError as error:
            cause = f"host={url.hostname} of {member.name} does not resolve on this machine: {error}"
            if _may_be_in_service(member.name, peers):
                raise FleetgradError(f"cannot rejoin: {cause}") from error
            logger.warning("%s; etcd does not contact that member until it runs again", cause)
            await etcd.set_peer_url(member.id, _format_placeholder_url(member.name))


async def restore_peer_urls(etcd: EtcdClient, config: ReplicaConfig, peers: Sequence[ReplicaReport]) -> None:
    """Replace the placeholder URL of each peer whose member runs. `etcd` has a quorum."""
    running_names = {peer.name for peer in peers if peer.etcd_role is not EtcdRole.STOPPED}
    peer_urls = {
        _format_placeholder_url(peer.name): format_peer_url(peer)
        for peer in config.peers
        if peer.name in running_names
    }
    for member in await etcd.list_members():
        if peer_url := peer_urls.get(member.peer_urls[0]):
            await etcd.set_peer_url(member.id, peer_url)

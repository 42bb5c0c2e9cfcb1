"""Finding the peers from which an absent, old or damaged archive can be repaired."""

import aiohttp

from fleetgrad.config.replica import Membership, ReplicaConfig
from fleetgrad.server.archiver.client import ArchiverClient, create_peer_clients
from fleetgrad.server.connections import BUSY_PROCESS_TIMEOUT_SECONDS, fetch_document
from fleetgrad.server.supervisor.reports import REPORT_PATH, ReplicaReport


async def find_source_peers(
    file_config: ReplicaConfig, session: aiohttp.ClientSession, archived_membership: Membership | None
) -> list[ArchiverClient]:
    """The supervisor learns the current record from any peer, however old the archive and the file are."""
    url = file_config.format_local_url(file_config.address.supervisor_port) + REPORT_PATH
    report = await fetch_document(session, url, ReplicaReport, BUSY_PROCESS_TIMEOUT_SECONDS)
    config = file_config.apply_membership(archived_membership, report.membership if report else None)
    return create_peer_clients(config, session)

"""Collecting the faults that devices report from all gateway workers, which hold them in memory."""

import asyncio
import time
from itertools import chain

import aiohttp
import msgspec

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.admin.suspects import ReportedFault
from fleetgrad.server.gateway.peer_api import FAULTS_PATH, FaultReport

_TIMEOUT_SECONDS = 1.0


async def _fetch_reports(
    session: aiohttp.ClientSession, url: str, agent_indexes: list[int]
) -> list[FaultReport]:
    """A worker that does not answer has no reports: its devices repeat theirs to another one."""
    body = msgspec.msgpack.encode(agent_indexes)
    try:
        async with (
            asyncio.timeout(_TIMEOUT_SECONDS),
            session.post(url + FAULTS_PATH, data=body, raise_for_status=True) as response,
        ):
            return msgspec.msgpack.decode(await response.read(), type=list[FaultReport])
    except (aiohttp.ClientError, OSError):
        return []


async def collect_faults(config: ReplicaConfig, session: aiohttp.ClientSession) -> dict[int, ReportedFault]:
    """Return, by agent index, the devices whose newest report is a fault."""
    urls = [config.format_local_url(port) for port in config.address.gateway_ports]
    urls += [peer.format_url(port) for peer in config.peers for port in peer.gateway_ports]

    async def fetch_newest_faults(agent_indexes: list[int]) -> dict[int, FaultReport]:
        reports = chain(*await asyncio.gather(*(_fetch_reports(session, url, agent_indexes) for url in urls)))
        newest = {report.agent_index: report for report in sorted(reports, key=lambda r: -r.age_seconds)}
        return {index: report for index, report in newest.items() if report.fault}

    if faults := await fetch_newest_faults([]):
        faults = await fetch_newest_faults(list(faults))  # A repaired device may have told another worker.
    return {
        index: ReportedFault(report.fault.name.lower(), time.time() - report.age_seconds)
        for index, report in faults.items()
    }

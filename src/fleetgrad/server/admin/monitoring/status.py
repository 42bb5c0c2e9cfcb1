"""Collecting the status of the cluster from its supervisors and gateway workers."""

import asyncio
import contextlib

import aiohttp

from fleetgrad.config.replica import ReplicaConfig, ReplicaEndpoints
from fleetgrad.coordinator.pauses import get_pause_reason
from fleetgrad.coordinator.state import State
from fleetgrad.errors import InputError
from fleetgrad.server.admin import documents
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin.monitoring.round_trips import describe_slow_link, measure_round_trip_seconds
from fleetgrad.server.admin.queries.device_queries import count_devices
from fleetgrad.server.admin.queries.reader import ArchiveReader
from fleetgrad.server.admin.repository import RepositoryMonitor
from fleetgrad.server.archiver.client import ArchiverClient
from fleetgrad.server.connections import (
    BUSY_PROCESS_TIMEOUT_SECONDS,
    create_local_etcd_client,
    fetch_document,
)
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.gateway.peer_api import STATUS_PATH, GatewayStatus
from fleetgrad.server.learner.election import read_leader_name
from fleetgrad.server.supervisor.disk_probe import describe_slow_disk
from fleetgrad.server.supervisor.reports import REPORT_PATH, ReplicaReport, ReplicaState
from fleetgrad.storage.commit_log import EtcdError

PROBE_TIMEOUT_SECONDS = 0.5
"""For a host that accepts no connection. Its kernel answers those, however busy its processes are."""
_ROUND_TRIPS_PER_PROBE = 4
"""TCP, TLS and the request take one each."""
_ENTRIES_TIMEOUT_SECONDS = 10.0


def summarize_workers(workers: list[GatewayStatus | None]) -> str:
    """Return a `ReplicaStatus.state`."""
    reasons = {worker.refusal_reason if worker else "unreachable" for worker in workers}
    if "" in reasons:
        return "serving" if len(reasons) == 1 else "degraded"
    return min(reasons)


class StatusCollector:
    def __init__(
        self,
        config: ReplicaConfig,
        session: aiohttp.ClientSession,
        reader: ArchiveReader,
        repository: RepositoryMonitor,
        follower: ArchiveFollower,
    ) -> None:
        self.repository = repository
        self._file_config = config
        self._follower = follower
        self._session = session
        self._reader = reader
        self.round_trip_seconds: dict[str, float | None] = {}
        """The last measurement, for each other replica by its name."""

    async def _measure_link(self, replica: ReplicaEndpoints) -> float | None:
        if replica.name != self._config.name:
            timeout_seconds = max(PROBE_TIMEOUT_SECONDS, self._config.election_timeout_ms / 4000)
            self.round_trip_seconds[replica.name] = await measure_round_trip_seconds(
                replica.host, replica.supervisor_port, timeout_seconds
            )
        return self.round_trip_seconds.get(replica.name)

    def _get_timeout_seconds(self, replica: ReplicaEndpoints) -> float:
        is_local = replica.name == self._config.name
        if (round_trip_seconds := 0.0 if is_local else self.round_trip_seconds.get(replica.name)) is None:
            return PROBE_TIMEOUT_SECONDS
        return BUSY_PROCESS_TIMEOUT_SECONDS + _ROUND_TRIPS_PER_PROBE * round_trip_seconds

    @property
    def _config(self) -> ReplicaConfig:
        return self._file_config.apply_membership(self._follower.state.membership)

    def _format_url(self, replica: ReplicaEndpoints, port: int) -> str:
        is_local = replica.name == self._config.name
        return self._config.format_local_url(port) if is_local else replica.format_url(port)

    async def fetch_workers(self, replica: ReplicaEndpoints) -> list[GatewayStatus | None]:
        urls = [self._format_url(replica, port) + STATUS_PATH for port in replica.gateway_ports]
        return await asyncio.gather(
            *(
                fetch_document(self._session, url, GatewayStatus, self._get_timeout_seconds(replica))
                for url in urls
            )
        )

    async def fetch_report(self, replica: ReplicaEndpoints) -> ReplicaReport | None:
        url = self._format_url(replica, replica.supervisor_port) + REPORT_PATH
        return await fetch_document(self._session, url, ReplicaReport, self._get_timeout_seconds(replica))

    async def fetch_reports(self) -> dict[str, ReplicaReport | None]:
        await asyncio.gather(*map(self._measure_link, self._config.replicas))
        replicas = self._config.replicas
        for name in self.round_trip_seconds.keys() - {replica.name for replica in replicas}:
            del self.round_trip_seconds[name]
        reports = await asyncio.gather(*map(self.fetch_report, replicas))
        return {replica.name: report for replica, report in zip(replicas, reports, strict=True)}

    async def fetch_entries(self, replica_name: str, first_index: int) -> list[bytes]:
        replica = next((r for r in self._config.replicas if r.name == replica_name), None)
        if replica is None:
            raise InputError(f"replica_name={replica_name!r} is not a replica of this cluster")
        archiver = ArchiverClient(self._session, self._format_url(replica, replica.archiver_port))
        if not (entries := await archiver.fetch_entries(first_index, _ENTRIES_TIMEOUT_SECONDS)):
            raise UnavailableError(f"the archiver of {replica_name} sent no entry at index={first_index}")
        return entries

    async def fetch_leader_name(self) -> str | None:
        with contextlib.suppress(EtcdError):
            return await read_leader_name(create_local_etcd_client(self._config, self._session))
        return None

    async def _fetch_replica_status(
        self, replica: ReplicaEndpoints, head_index: int
    ) -> documents.ReplicaStatus:
        round_trip_seconds = await self._measure_link(replica)
        report, workers = await asyncio.gather(self.fetch_report(replica), self.fetch_workers(replica))
        is_recovering = report is not None and report.state is not ReplicaState.READY
        archive = report.archive if report else None
        state, detail = summarize_workers(workers), ""
        if report:
            if report.is_storage_only:
                state = documents.STORAGE_ONLY_STATE
            if (report.job_problem or report.process_problem) and state == "serving":
                state = "degraded"
            problems = filter(None, (report.detail, report.job_problem, report.process_problem))
            detail = "; ".join(problems) or describe_slow_disk(report.disk_sync_seconds)
        link_problem = describe_slow_link(
            self._config.name, round_trip_seconds, self._config.election_timeout_ms
        )
        return documents.ReplicaStatus(
            name=replica.name,
            state=report.state.value if report and is_recovering else state,
            detail="; ".join(filter(None, (detail, link_problem))),
            lag_entries=max(head_index - archive.head_index, 0) if archive else None,
            pending_agent_count=sum(worker.pending_agent_count for worker in workers if worker),
            release=report.release if report else "",
            disk_sync_seconds=report.disk_sync_seconds if report else None,
            phase=self._config.get_phase(replica.name),
        )

    async def collect_status(
        self, state: State, has_quorum: bool, commit_age_seconds: float
    ) -> documents.ClusterStatus:
        leader = await self.fetch_leader_name() if has_quorum else None
        enrolled_count, revoked_count = await self._reader.run_query(count_devices)
        replicas, repository = await asyncio.gather(
            asyncio.gather(*(self._fetch_replica_status(r, state.head_index) for r in self._config.replicas)),
            self.repository.collect_status(),
        )
        return documents.ClusterStatus(
            has_quorum=has_quorum,
            version=state.version,
            round_index=state.round_index,
            head_index=state.head_index,
            pause_reason=get_pause_reason(state),
            leader=leader,
            commit_age_seconds=round(commit_age_seconds, 3),
            enrolled_count=enrolled_count,
            revoked_count=revoked_count,
            active_count=state.active_count,
            replicas=replicas,
            repository=repository,
            job_index=state.job_index,
            job_digest=state.job_digest.hex(),
        )

    async def collect_traffic(self) -> list[documents.WorkerTraffic]:
        replicas = self._config.replicas
        worker_lists = await asyncio.gather(*map(self.fetch_workers, replicas))
        return [
            documents.WorkerTraffic(
                f"{replica.name}/{index}", w.bytes_received, w.bytes_sent, w.request_counts
            )
            for replica, workers in zip(replicas, worker_lists, strict=True)
            for index, w in enumerate(workers)
            if w is not None
        ]

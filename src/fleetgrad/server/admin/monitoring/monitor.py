"""Everything that observes a replica: status, dashboard data, health endpoints and metrics."""

import asyncio
import contextlib
import hmac
import math
import shutil
import time
from collections.abc import Awaitable, Callable
from functools import partial

from aiohttp import web
from msgspec.structs import replace
from prometheus_client import generate_latest

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.protocol.messages import ROW_WAIT_ROUNDS
from fleetgrad.server.admin.documents import ClusterStatus, Dashboard, RolloutSummary, TrainingEvent
from fleetgrad.server.admin.monitoring.commit_age import compute_commit_age_seconds
from fleetgrad.server.admin.monitoring.events import EventHistory
from fleetgrad.server.admin.monitoring.metrics import ReplicaMetrics
from fleetgrad.server.admin.monitoring.returns import ReturnEvaluator
from fleetgrad.server.admin.monitoring.rollout_census import RolloutCensus
from fleetgrad.server.admin.monitoring.round_statistics import (
    MAX_SCANNED_DEVICE_COUNT,
    RoundStatistics,
    StatisticsSnapshot,
)
from fleetgrad.server.admin.monitoring.status import StatusCollector, summarize_workers
from fleetgrad.server.admin.queries.device_queries import count_devices
from fleetgrad.server.admin.queries.reader import ArchiveReader
from fleetgrad.server.devices.service import DeviceService
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.server.supervisor.reports import read_job_problem
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.commit_log import CommitLog, EtcdError

_CACHE_SECONDS = 0.5
"""The public endpoints need no credentials, so their callers must not decide how often work is done."""
_METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


class _CachedResponse:
    def __init__(
        self, create_response: Callable[[], Awaitable[tuple[int, bytes]]], content_type: str
    ) -> None:
        self._create_response = create_response
        self._headers = {"Content-Type": content_type}
        self._lock = asyncio.Lock()
        self._expiry_time = -math.inf
        self._status, self._body = 503, b""

    async def serve_request(self, request: web.Request) -> web.Response:
        async with self._lock:
            if time.monotonic() > self._expiry_time:
                self._status, self._body = await self._create_response()
                self._expiry_time = time.monotonic() + _CACHE_SECONDS
        return web.Response(status=self._status, body=self._body, headers=self._headers)


async def _serve_health(request: web.Request) -> web.Response:
    return web.Response(text="alive\n")


class Monitor:
    def __init__(
        self,
        config: ReplicaConfig,
        follower: ArchiveFollower,
        reader: ArchiveReader,
        log: CommitLog,
        collector: StatusCollector,
        devices: DeviceService,
    ) -> None:
        self._config = config
        self._follower = follower
        self._reader = reader
        self._log = log
        self.collector = collector
        self._evaluator = ReturnEvaluator(config.archive_path)
        self._statistics = RoundStatistics(follower.state.round_index)
        self._statistics_lock = asyncio.Lock()
        self._census = RolloutCensus(devices)
        self._events = EventHistory()
        self._events_lock = asyncio.Lock()
        self._backup_time = -math.inf

    async def maintain_census(self) -> None:
        await self._census.maintain_summary(partial(self._reader.run_query, Archive.count_enrolled_agents))

    def record_backup(self) -> None:
        self._backup_time = time.monotonic()

    def list_public_routes(self, get_metrics_token: Callable[[], str]) -> list[web.RouteDef]:
        """Labels are the operator's own data, so only a scrape with the metrics token gets them."""
        anonymous_metrics, labelled_metrics = (
            _CachedResponse(partial(self._render_metrics, includes_labels), _METRICS_CONTENT_TYPE)
            for includes_labels in (False, True)
        )

        async def serve_metrics(request: web.Request) -> web.Response:
            scheme, _, token = request.headers.get("Authorization", "").partition(" ")
            if scheme.lower() != "bearer":
                return await anonymous_metrics.serve_request(request)
            if not (token and token.isascii() and hmac.compare_digest(token, get_metrics_token())):
                raise web.HTTPUnauthorized(
                    headers={"WWW-Authenticate": "Bearer"},
                    text="the bearer token is not that of `fleetgrad cluster metrics-token`\n",
                )
            return await labelled_metrics.serve_request(request)

        return [
            web.get("/healthz", _serve_health),
            web.get("/readyz", _CachedResponse(self._check_readiness, "text/plain").serve_request),
            web.get("/metrics", serve_metrics),
        ]

    async def _compute_commit_age_seconds(self) -> float:
        return await self._reader.run_query(compute_commit_age_seconds, self._follower.version_time)

    async def collect_status(self, has_quorum: bool) -> ClusterStatus:
        commit_age_seconds = await self._compute_commit_age_seconds()
        return await self.collector.collect_status(self._follower.state, has_quorum, commit_age_seconds)

    async def fetch_entries(self, replica_name: str, first_index: int) -> list[bytes]:
        return await self.collector.fetch_entries(replica_name, first_index)

    def _get_overdue_seconds(self) -> float:
        if self._follower.state.fence_reason:
            return 0.0
        wait_seconds = ROW_WAIT_ROUNDS * get_round_wall_seconds(self._follower.state)
        return max(time.monotonic() - self._follower.clock.close_time - wait_seconds, 0.0)

    async def _update_statistics(
        self, is_scrape: bool = False
    ) -> tuple[StatisticsSnapshot, RolloutSummary | None]:
        """A large fleet's label counts are those of the last summary, so no scrape reads every device."""

        async def update_rounds() -> StatisticsSnapshot:
            is_large = await self._reader.run_query(Archive.count_enrolled_agents) > MAX_SCANNED_DEVICE_COUNT
            async with self._statistics_lock:
                census = self._census.labels if is_large else None
                return await self._reader.run_query(self._statistics.update_snapshot, census)

        label_counts = self._census.labels.device_counts
        statistics, rollout = await asyncio.gather(
            update_rounds(), self._census.summarize_rollout(self._follower.state, is_scrape)
        )
        if label_counts != self._census.labels.device_counts:
            statistics = await update_rounds()
        return statistics, rollout

    async def _update_events(self) -> list[TrainingEvent]:
        async with self._events_lock:
            return await self._reader.run_query(self._events.update_events)

    async def collect_dashboard(self, has_quorum: bool) -> Dashboard:
        self._evaluator.request_evaluation(includes_history=True)
        status, traffic, (statistics, rollout) = await asyncio.gather(
            self.collect_status(has_quorum),
            self.collector.collect_traffic(),
            self._update_statistics(),
        )
        state = self._follower.state
        return Dashboard(
            status=status,
            round_wall_seconds=get_round_wall_seconds(state),
            round_overdue_seconds=self._get_overdue_seconds(),
            time_scale=state.config.time_scale,
            version_lag_limit=state.config.max_version_lag,
            thermostat_return=self._evaluator.thermostat_return,
            returns=self._evaluator.points,
            rounds=statistics.rounds,
            labels=statistics.labels,
            traffic=traffic,
            events=await self._update_events(),
            rollout=rollout,
        )

    async def _check_readiness(self) -> tuple[int, bytes]:
        state = summarize_workers(await self.collector.fetch_workers(self._config.address))
        return 200 if state == "serving" else 503, f"{state}\n".encode()

    async def _render_metrics(self, includes_labels: bool) -> tuple[int, bytes]:
        self._evaluator.request_evaluation(includes_history=False)
        head_index = None
        with contextlib.suppress(EtcdError):
            head_index = await self._log.confirm_head()
        (reports, repository), workers, leader, (statistics, _), commit_age = await asyncio.gather(
            asyncio.gather(self.collector.fetch_reports(), self.collector.repository.collect_status()),
            self.collector.fetch_workers(self._config.address),
            self.collector.fetch_leader_name(),
            self._update_statistics(is_scrape=True),
            self._compute_commit_age_seconds(),
        )
        device_counts = await self._reader.run_query(count_devices)
        rollback = next((event for event in await self._update_events() if event.is_automatic), None)
        state, points = self._follower.state, self._evaluator.points
        archive_path, report = self._config.archive_path, reports[self._config.name]
        rollout = self._census.get_recent_summary()
        metrics = ReplicaMetrics(
            state=state,
            statistics=statistics if includes_labels else statistics._replace(labels=[]),
            rollout=rollout if includes_labels or not rollout else replace(rollout, labels=[]),
            rollout_age_seconds=self._census.age_seconds,
            workers=workers,
            replica_reports=reports,
            repository=repository,
            has_quorum=head_index is not None,
            is_leader=head_index is not None and leader == self._config.name,
            has_job_problem=bool(read_job_problem(self._config)),
            archive_lag_entries=None if head_index is None else max(head_index - state.head_index, 0),
            commit_age_seconds=commit_age,
            round_trip_seconds=self.collector.round_trip_seconds,
            election_timeout_seconds=self._config.election_timeout_ms / 1000,
            round_overdue_seconds=self._get_overdue_seconds(),
            automatic_rollback_age_seconds=max(time.time() - rollback.unix_time, 0.0) if rollback else None,
            enrolled_count=device_counts[0],
            revoked_count=device_counts[1],
            evaluated_return=points[-1].evaluated_return if points else None,
            thermostat_return=self._evaluator.thermostat_return,
            archive_bytes=sum(
                path.stat().st_size for path in archive_path.parent.glob(f"{archive_path.name}*")
            ),
            backup_age_seconds=time.monotonic() - self._backup_time,
            disk_free_bytes=shutil.disk_usage(self._config.data_path).free,
            disk_sync_seconds=report.disk_sync_seconds if report else None,
        )
        return 200, generate_latest(metrics)

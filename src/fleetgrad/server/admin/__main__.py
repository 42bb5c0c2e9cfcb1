"""Run the admin API, health endpoints and metrics of a replica."""

import asyncio
import logging
from functools import partial
from typing import Any

from aiohttp import web
from aiohttp.http import HttpProcessingError

from fleetgrad.config.replica import ReplicaConfig, load_replica_config
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.release_record import ReleaseRecord
from fleetgrad.server.admin.job_migration import migrate_job_inputs
from fleetgrad.server.admin.monitoring.device_reports import COLLECTION_TIMEOUT_SECONDS, DeviceReports
from fleetgrad.server.admin.monitoring.monitor import Monitor, derive_metrics_token
from fleetgrad.server.admin.monitoring.status import StatusCollector
from fleetgrad.server.admin.queries.reader import ArchiveReader
from fleetgrad.server.admin.service import AdminService
from fleetgrad.server.archiver.peer_copy import forward_archive_file
from fleetgrad.server.connections import (
    create_local_etcd_client,
    create_session,
    fetch_document,
    serve_routes,
)
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.gateway.peer_api import REPORTS_PATH, ReportBatch
from fleetgrad.server.heartbeat import send_heartbeats
from fleetgrad.server.runtime import create_argument_parser, run_process
from fleetgrad.server.tls import create_admin_server_context, load_server_private_key
from fleetgrad.storage.commit_log import CommitLog

_REPORTS_SCHEMA: Any = ReportBatch | bytes


def _is_server_event(record: logging.LogRecord) -> bool:
    """aiohttp logs a traceback for each malformed request, and the metrics port needs no credentials."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


async def serve_admin(config: ReplicaConfig) -> None:
    logging.getLogger("aiohttp.server").addFilter(_is_server_event)
    follower = ArchiveFollower(config.archive_path)
    reader = ArchiveReader(config.archive_path)
    host, address = config.listen_host, config.address
    async with create_session(config) as session:
        log = CommitLog(create_local_etcd_client(config, session))
        collector = StatusCollector(config, session, reader)
        reports = DeviceReports(
            config.device_reports_path,
            collector.list_worker_urls(),
            lambda url: fetch_document(session, url, _REPORTS_SCHEMA, COLLECTION_TIMEOUT_SECONDS),
            [peer.format_url(peer.admin_port) for peer in config.replicas if peer != address],
            config.cluster_id,
        )
        monitor = Monitor(config, follower, reader, log, collector, reports)
        server_private_key = load_server_private_key(config)
        releases = ReleaseRecord(config.releases_path, partial(monitor.collect_status, has_quorum=False))
        service = AdminService(follower, reader, log, monitor, server_private_key, reports, releases)
        public_routes = monitor.list_public_routes(derive_metrics_token(server_private_key))
        archiver_url = config.format_local_url(address.archiver_port)
        admin_routes = [
            web.post(api.ADMIN_PATH, service.serve_request),
            web.get(REPORTS_PATH, reports.serve_records),
            web.get(api.ARCHIVE_FILE_PATH, partial(forward_archive_file, session, archiver_url)),
        ]
        async with (
            serve_routes(
                host,
                address.admin_port,
                admin_routes,
                create_admin_server_context(config),
                api.MAX_REQUEST_BYTES,
            ),
            serve_routes(host, address.metrics_port, public_routes, None),
        ):
            migration = migrate_job_inputs(config.name, follower, monitor, service)
            await asyncio.gather(
                send_heartbeats(),
                follower.poll_archive(0.02),
                reports.follow_reports(),
                releases.poll_releases(),
                migration,
            )


def main() -> None:
    config = load_replica_config(create_argument_parser(__doc__).parse_args().config)
    run_process(config.name, "admin", lambda: serve_admin(config))


if __name__ == "__main__":
    main()

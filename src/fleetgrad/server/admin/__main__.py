"""Run the admin API, health endpoints and metrics of a replica."""

import asyncio
import logging
import sys
from functools import partial

from aiohttp.http import HttpProcessingError

from fleetgrad.config.replica import ReplicaConfig, load_replica_config
from fleetgrad.server.admin import api
from fleetgrad.server.admin.access import Access, AdminRoute, protect_routes
from fleetgrad.server.admin.changes.release_record import ReleaseRecord
from fleetgrad.server.admin.changes.repository import add_default_repository
from fleetgrad.server.admin.changes.server_keys import KeyService
from fleetgrad.server.admin.firmware_records import commit_firmware_records
from fleetgrad.server.admin.format_upgrade import upgrade_log_format
from fleetgrad.server.admin.job_migration import migrate_job_inputs
from fleetgrad.server.admin.monitoring.monitor import Monitor
from fleetgrad.server.admin.monitoring.status import StatusCollector
from fleetgrad.server.admin.queries.reader import create_admin_readers
from fleetgrad.server.admin.ramp_steps import commit_ramp_steps
from fleetgrad.server.admin.repository import RepositoryMonitor
from fleetgrad.server.admin.service import AdminService
from fleetgrad.server.archiver.peer_copy import forward_archive_file
from fleetgrad.server.connections import (
    create_local_etcd_client,
    create_session,
    serve_routes,
)
from fleetgrad.server.devices.service import PAGES_PATH, DeviceService
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.heartbeat import send_heartbeats
from fleetgrad.server.replica_history import create_replica_history
from fleetgrad.server.runtime import create_argument_parser, run_process
from fleetgrad.storage.commit_log import CommitLog

_SWITCH_INTERVAL_SECONDS = 0.0005
"""A stop acquires the GIL hundreds of times, and waits this long for each busy thread. Default: 5 ms."""


def _is_server_event(record: logging.LogRecord) -> bool:
    """aiohttp logs a traceback for each malformed request, and the metrics port needs no credentials."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


async def serve_admin(config: ReplicaConfig) -> None:
    logging.getLogger("aiohttp.server").addFilter(_is_server_event)
    follower = ArchiveFollower(config.archive_path)
    readers = create_admin_readers(config.archive_path, create_replica_history(config))
    host, address = config.listen_host, config.address
    async with create_session(config) as session:
        log = CommitLog(create_local_etcd_client(config, session))
        repository = RepositoryMonitor(config, session, follower)
        collector = StatusCollector(config, session, readers.status, repository, follower)
        devices = DeviceService(config, session, readers.device_table, log, collector.fetch_report)
        monitor = Monitor(config, follower, readers.status, log, collector, devices)
        keys = KeyService(config, session, follower, readers.writes)
        releases = ReleaseRecord(config.releases_path, partial(monitor.collect_status, has_quorum=False))
        service = AdminService(config, follower, readers, log, monitor, keys, devices, releases, repository)
        public_routes = monitor.list_public_routes(keys.get_metrics_token)
        archiver_url = config.format_local_url(address.archiver_port)
        forward_file = partial(forward_archive_file, session, archiver_url)
        routes = [
            AdminRoute("POST", api.ADMIN_PATH, service.serve_request, Access.VIEWER),
            AdminRoute("GET", api.ARCHIVE_FILE_PATH, forward_file, Access.VIEWER),
            AdminRoute("GET", PAGES_PATH, devices.serve_page, Access.REPLICA),
        ]
        admin_routes = protect_routes(routes, service.authenticator, service.authorize_route)
        follower.on_change = service.follow_operators
        service.follow_operators()
        async with (
            serve_routes(
                host,
                address.admin_port,
                admin_routes,
                service.authenticator.ssl_context,
                api.MAX_REQUEST_BYTES,
            ),
            serve_routes(host, address.metrics_port, public_routes, None),
        ):
            migration = migrate_job_inputs(config.name, follower, monitor, service)
            await asyncio.gather(
                send_heartbeats(),
                follower.poll_archive(0.02),
                devices.maintain_table(),
                monitor.maintain_census(),
                service.maintain_key_history(),
                commit_firmware_records(follower, devices, service),
                service.membership.complete_changes_forever(service.commit_write),
                upgrade_log_format(follower, releases, service),
                add_default_repository(config, follower, service.create_repository),
                commit_ramp_steps(follower, service),
                migration,
            )


def main() -> None:
    config = load_replica_config(create_argument_parser(__doc__).parse_args().config)
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    run_process(config.name, "admin", lambda: serve_admin(config))


if __name__ == "__main__":
    main()

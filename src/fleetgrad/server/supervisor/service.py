"""One replica: a supervisor and its child processes."""

import asyncio
import contextlib
import os
import signal
import time
from collections.abc import AsyncIterator
from pathlib import Path

from aiohttp import web
from msgspec.structs import replace

from fleetgrad import __version__
from fleetgrad.config.replica import ReplicaConfig, load_replica_config
from fleetgrad.errors import FleetgradError
from fleetgrad.server.connections import (
    create_document_response,
    create_session,
    serve_internal_routes,
)
from fleetgrad.server.files import sync_replica_files, try_lock_directory
from fleetgrad.server.runtime import configure_logging
from fleetgrad.server.supervisor.central_leader import centralize_leader
from fleetgrad.server.supervisor.children import Services
from fleetgrad.server.supervisor.data_directory import prepare_data_directory
from fleetgrad.server.supervisor.disk_probe import DiskProbe
from fleetgrad.server.supervisor.etcd_member import EtcdMember
from fleetgrad.server.supervisor.log_file import get_log_path, limit_log_size
from fleetgrad.server.supervisor.processes import ChildProcess
from fleetgrad.server.supervisor.reports import (
    REPORT_PATH,
    ReplicaReport,
    get_job_problem_path,
    read_job_problem,
)
from fleetgrad.server.supervisor.server_key_check import ServerKeyCheck
from fleetgrad.server.supervisor.slow_leader import demote_slow_leader
from fleetgrad.server.supervisor.slow_leader_disk import LeaderDiskMonitor
from fleetgrad.server.supervisor.systemd import check_readiness, notify_systemd
from fleetgrad.server.supervisor.tcp_reset import create_expiring_socket
from fleetgrad.storage.archive_schema import check_archive_format
from fleetgrad.storage.etcd_binary import find_etcd_binary

_LOCK_TIMEOUT_SECONDS = 3.0


@contextlib.asynccontextmanager
async def _lock_data_directory(config: ReplicaConfig) -> AsyncIterator[int]:
    """The children of a killed supervisor hold the lock until they are gone, so wait for it briefly."""
    try:
        config.data_path.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise FleetgradError(f"cannot create data_directory={config.data_path}: {error}") from error
    deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with try_lock_directory(config.data_path) as descriptor:
            if descriptor is not None:
                yield descriptor
                return
        await asyncio.sleep(0.05)
    raise FleetgradError(f"data_directory={config.data_path} is in use by another replica")


async def run_supervisor(config_path: Path, storage_only: bool = False) -> None:
    """Run the replica of `config_path` until SIGTERM or SIGINT.

    Args:
        storage_only: Run only etcd and the archiver. The replica votes, but serves no agent or administrator.
    """
    config = load_replica_config(config_path)
    configure_logging(config.name, "supervisor")
    os.umask(0o077)
    # By default, libc waits 5 s for a silent name server before it asks the next, and peers' probes time out.
    os.environ.setdefault("RES_OPTIONS", "timeout:1 attempts:5")
    notify_socket_path = os.environ.pop("NOTIFY_SOCKET", "")  # etcd would send notifications of its own
    binary = await find_etcd_binary(config.listen_host)
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    async with (
        _lock_data_directory(config) as lock_descriptor,
        create_session(config, create_expiring_socket) as session,
    ):
        cluster_id = prepare_data_directory(config)
        check_archive_format(config.archive_path)
        sync_replica_files(config, config_path)
        get_job_problem_path(config).unlink(missing_ok=True)  # it describes the previous run's code
        services = Services(config, config_path.absolute(), lock_descriptor, storage_only)
        etcd_process = ChildProcess("etcd", lock_descriptor)
        key_check = ServerKeyCheck(config, storage_only)
        member = EtcdMember(config, session, binary, etcd_process, cluster_id, key_check)
        if not config.cluster_id:
            await member.compare_disk_with_peers()
        processes = [etcd_process, *services.processes]
        disk_probe = DiskProbe(config.data_path)

        def get_report() -> ReplicaReport:
            process_reports = {process.name: process.get_report() for process in processes}
            return replace(
                member.report,
                processes=process_reports,
                disk_sync_seconds=disk_probe.sync_seconds,
                disk_free_bytes=disk_probe.free_bytes,
                release=__version__,
            )

        async def handle_report(_: web.Request) -> web.Response:
            return create_document_response(replace(get_report(), job_problem=read_job_problem(config)))

        routes = [web.get(REPORT_PATH, handle_report)]
        try:
            async with (
                serve_internal_routes(config, config.address.supervisor_port, routes),
                asyncio.TaskGroup() as task_group,
            ):
                tasks = [
                    task_group.create_task(member.run()),
                    task_group.create_task(
                        demote_slow_leader(config, session, etcd_process, lambda: member.report)
                    ),
                    task_group.create_task(LeaderDiskMonitor(config, session, lambda: member.report).run()),
                    task_group.create_task(centralize_leader(config, session, get_report)),
                    task_group.create_task(services.run(lambda: member.report.archive)),
                    task_group.create_task(disk_probe.sample_latency()),
                    task_group.create_task(limit_log_size(get_log_path(config_path))),
                    task_group.create_task(
                        notify_systemd(
                            notify_socket_path, lambda: check_readiness(config, session, get_report())
                        )
                    ),
                ]
                await stop_requested.wait()
                for task in tasks:
                    task.cancel()
        finally:
            await asyncio.gather(*(process.stop() for process in processes))

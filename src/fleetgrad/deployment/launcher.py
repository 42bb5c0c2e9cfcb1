"""Starting, finding and stopping the replicas of a cluster directory on this machine."""

import asyncio
import contextlib
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import aiohttp
import psutil

from fleetgrad.config.replica import (
    ClusterLayout,
    ReplicaConfig,
    load_administrator_config,
    load_replica_config,
)
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.connections import create_etcd_client, create_session
from fleetgrad.server.files import is_directory_locked, lock_directory
from fleetgrad.server.learner.election import read_heartbeat
from fleetgrad.server.supervisor.log_file import get_log_path
from fleetgrad.server.supervisor.reports import ReplicaReport, ReplicaState, fetch_replica_reports
from fleetgrad.storage.commit_log import CommitLog
from fleetgrad.storage.etcd_client import EtcdError

_SUPERVISOR_ARGUMENTS = ["-m", "fleetgrad", "replica", "--config"]
_STOP_TIMEOUT_SECONDS = 5.0
_LOG_TAIL_BYTES = 2000


def list_config_paths(layout: ClusterLayout) -> dict[str, Path]:
    replicas = load_administrator_config(layout.administrator_config_path).replicas
    return {replica.name: layout.get_replica_config_path(replica.name).resolve() for replica in replicas}


def start_supervisor(
    config_path: Path,
    storage_only: bool = False,
    command_prefix: Sequence[str] = (),
    preexec_fn: Callable[[], None] | None = None,
) -> subprocess.Popen[bytes]:
    """Start a replica in its own session and process group, with its output in `replica.log`."""
    command = [*command_prefix, sys.executable, "-P", *_SUPERVISOR_ARGUMENTS, str(config_path)]
    with get_log_path(config_path).open("ab") as log_file:
        return subprocess.Popen(
            [*command, "--storage-only"] if storage_only else command,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
            preexec_fn=preexec_fn,
        )


def find_supervisor(config_path: Path) -> psutil.Process | None:
    """Return the process that `start_supervisor` started for `config_path`, if it still runs."""
    arguments = [*_SUPERVISOR_ARGUMENTS, str(config_path)]
    for process in psutil.process_iter(["cmdline"]):
        command = [argument for argument in process.info["cmdline"] or [] if argument != "-P"]
        if command[1 : len(arguments) + 1] == arguments:
            return process
    return None


def _is_alive(process: psutil.Process) -> bool:
    try:
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    except psutil.NoSuchProcess:
        return False


def wait_for_exit(processes: Sequence[psutil.Process], timeout_seconds: float) -> list[psutil.Process]:
    """Return those still alive after `timeout_seconds`. A zombie has exited, even if nothing reaps it."""
    deadline = time.monotonic() + timeout_seconds
    while (processes := list(filter(_is_alive, processes))) and time.monotonic() < deadline:
        time.sleep(0.01)
    return list(processes)


def stop_supervisors(supervisors: Sequence[psutil.Process]) -> None:
    """Stop replicas, also paused ones, and return once all their processes have exited."""
    processes: list[psutil.Process] = []
    for supervisor in supervisors:
        with contextlib.suppress(psutil.NoSuchProcess):
            processes += [supervisor, *supervisor.children()]
            supervisor.terminate()
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
    for process in wait_for_exit(processes, _STOP_TIMEOUT_SECONDS):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    wait_for_exit(processes, _STOP_TIMEOUT_SECONDS)


async def _find_unready_reason(
    session: aiohttp.ClientSession,
    config: ReplicaConfig,
    report: ReplicaReport | None,
    heartbeats: set[bytes | None],
) -> str:
    """Adds to `heartbeats`. The first one that a replica shows may be left from the cluster's last run."""
    if report is None:
        return "the supervisor does not answer"
    if report.state is not ReplicaState.READY or report.archive is None:
        return f"state={report.state} {report.detail} {report.process_problem}".rstrip()
    address = config.address
    etcd = create_etcd_client(address, session)
    try:
        await CommitLog(etcd).confirm_head()
        if learner := report.processes.get("learner"):
            for port in (address.agent_http_port, address.admin_port, *address.gateway_ports):
                _, writer = await asyncio.wait_for(asyncio.open_connection(address.host, port), 1.0)
                writer.close()
            heartbeats.add(await read_heartbeat(etcd))
            # Without a learner, a replica must still serve devices and `training update`.
            has_job_problem = report.job_problem or (learner.is_hung and learner.start_count > 1)
            if len(heartbeats) < 2 and not has_job_problem:
                return report.process_problem or "no learner is elected yet"
    except (EtcdError, OSError) as error:
        return report.process_problem or f"{type(error).__name__}: {error}"
    return ""


async def wait_until_ready(
    configs: Sequence[ReplicaConfig],
    supervisors: Mapping[Path, subprocess.Popen[bytes]],
    timeout_seconds: float,
) -> list[ReplicaReport]:
    """Return the reports once each of `configs` votes and serves. Fail if one of `supervisors` exits."""
    deadline = time.monotonic() + timeout_seconds
    heartbeats: set[bytes | None] = set()
    async with create_session(configs[0]) as session:
        while True:
            for config_path, supervisor in supervisors.items():
                if supervisor.poll() is not None:
                    log_tail = (
                        get_log_path(config_path).read_bytes()[-_LOG_TAIL_BYTES:].decode(errors="replace")
                    )
                    raise FleetgradError(f"the replica of {config_path} exited:\n{log_tail}")
            reports = await fetch_replica_reports(session, [config.address for config in configs])
            reports_by_name = {report.name: report for report in reports}
            reasons = [
                f"{config.name}: {reason}"
                for config in configs
                if (
                    reason := await _find_unready_reason(
                        session, config, reports_by_name.get(config.name), heartbeats
                    )
                )
            ]
            if not reasons:
                return reports
            if time.monotonic() > deadline:
                raise FleetgradError(
                    f"not ready after timeout_seconds={timeout_seconds} (see each replica.log): "
                    f"{'; '.join(reasons)}"
                )
            await asyncio.sleep(0.1)


def _create_port_error(config: ReplicaConfig) -> InputError:
    return InputError(
        f"supervisor_port={config.address.supervisor_port} of {config.name} belongs to a process that does "
        f"not use data_directory={config.data_path}; if this directory is a copy, stop the original first"
    )


def _is_port_in_use(config: ReplicaConfig) -> bool:
    with contextlib.suppress(OSError):
        socket.create_connection((config.address.host, config.address.supervisor_port), 1.0).close()
        return True
    return False


def _is_running(layout: ClusterLayout, config_path: Path, config: ReplicaConfig) -> bool:
    """The lock finds a replica that was started by hand. An external data directory may be the original's."""
    is_internal = config.data_path.is_dir() and config.data_path.is_relative_to(layout.directory.resolve())
    return find_supervisor(config_path) is not None or (is_internal and is_directory_locked(config.data_path))


def start_cluster(
    layout: ClusterLayout, timeout_seconds: float, names: Sequence[str] = ()
) -> list[ReplicaReport]:
    """Start the replicas that are not running, and wait until all serve. On an error, stop them again.

    With `names`, only those are started and awaited, and they keep running: the cluster expects them.
    A copy of a cluster has the same ports and certificates, so an answer alone does not identify a replica.
    """
    with contextlib.ExitStack() as lock:
        lock.enter_context(lock_directory(layout.directory))
        paths = [path for name, path in list_config_paths(layout).items() if name in names or not names]
        configs = {path: load_replica_config(path) for path in paths}
        stopped_paths = [path for path, config in configs.items() if not _is_running(layout, path, config)]
        for path in stopped_paths:
            if _is_port_in_use(configs[path]):
                raise _create_port_error(configs[path])
        supervisors = {path: start_supervisor(path) for path in stopped_paths}
        if names:  # they may be ready only after another command has removed a lost replica
            lock.close()
        try:
            reports = asyncio.run(wait_until_ready(list(configs.values()), supervisors, timeout_seconds))
            for path, supervisor in supervisors.items():
                ports = [c.laddr[1] for c in psutil.Process(supervisor.pid).net_connections("tcp") if c.laddr]
                if configs[path].address.supervisor_port not in ports:
                    raise _create_port_error(configs[path])
        except BaseException:
            if not names:
                stop_supervisors([psutil.Process(s.pid) for s in supervisors.values() if s.poll() is None])
            raise
    return reports

"""A cluster of real processes on this machine, for the demo, benchmarks and tests."""

import asyncio
import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Coroutine, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self, TypeVar

import psutil

from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment import launcher
from fleetgrad.deployment.addresses import DEFAULT_BASE_PORT, assign_addresses, reserve_local_ports
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.errors import FleetgradError
from fleetgrad.parent_death import create_parent_death_hook
from fleetgrad.server.connections import create_etcd_client, create_session
from fleetgrad.server.learner.election import read_leader_name
from fleetgrad.server.sockets import LOOPBACK_HOST
from fleetgrad.server.supervisor.data_directory import prepare_data_directory
from fleetgrad.server.supervisor.processes import PROCESS_NAME_VARIABLE
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport, fetch_replica_reports
from fleetgrad.storage.etcd_binary import find_etcd_binary, get_default_etcd_prefix

Result = TypeVar("Result")

_EXIT_TIMEOUT_SECONDS = 10.0


def _run_coroutine(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run `coroutine` in another thread, since the caller's may have a running event loop."""
    executor = ThreadPoolExecutor(1)
    try:
        return executor.submit(asyncio.run, coroutine).result()
    finally:
        executor.shutdown(wait=False)


class LocalCluster:
    """Runs all replicas for the duration of a `with` block. They also die if this process is killed.

    Replicas are named `replica-0`, `replica-1` and so on. The processes of each are `supervisor`, `etcd`,
    `archiver`, `gateway-0`, ..., `learner` and `admin`. Methods block, and may be called from any thread.

    Args:
        directory: The cluster directory. It is created unless it already holds a cluster, and is kept.
        source: The job, or the path of an archive to continue. The default is the default job.
        hosts: One host per replica instead of loopback, such as the addresses of network namespaces.
        command_prefixes: By replica name, a command that executes the supervisor, such as `taskset -c 0,1`.
        storage_only: Run only etcd and the archivers.
        replica_settings: Further keys of each `replica.toml` of a new cluster.
    """

    def __init__(
        self,
        directory: Path,
        source: JobConfig | Path | None = None,
        *,
        replica_count: int = 3,
        gateway_worker_count: int = 1,
        hosts: Sequence[str] = (),
        command_prefixes: Mapping[str, Sequence[str]] | None = None,
        storage_only: bool = False,
        replica_settings: Mapping[str, object] = {},
    ) -> None:
        self.layout = ClusterLayout(directory.absolute())
        self._command_prefixes = command_prefixes or {}
        self._storage_only = storage_only
        self._supervisors: dict[str, subprocess.Popen[bytes]] = {}
        with contextlib.ExitStack() as resources:
            # The kernel kills a child when the thread that started it ends, so one thread starts them all.
            self._spawner = resources.enter_context(ThreadPoolExecutor(1))
            if not self.layout.administrator_config_path.exists():
                base_port = DEFAULT_BASE_PORT if hosts else resources.enter_context(reserve_local_ports())
                hosts = hosts or [LOOPBACK_HOST] * replica_count
                addresses = assign_addresses(hosts, base_port, gateway_worker_count)
                create_cluster(directory, source or JobConfig(), addresses, replica_settings=replica_settings)
            self.config_paths = launcher.list_config_paths(self.layout)
            self.configs = {name: load_replica_config(path) for name, path in self.config_paths.items()}
            for config in self.configs.values():
                if not config.archive_path.exists():
                    prepare_data_directory(config)  # callers may read an archive before the first start
            self._resources = resources.pop_all()
        self.names = list(self.configs)

    def reload_configs(self) -> None:
        """Read the replicas of the directory again, after an addition. Removed ones stay until they stop."""
        self.config_paths |= (paths := launcher.list_config_paths(self.layout))
        self.configs |= {name: load_replica_config(path) for name, path in paths.items()}
        self.names = list(paths)

    def __enter__(self) -> Self:
        try:
            _run_coroutine(find_etcd_binary())
            for name in self.names:
                self.start_replica(name)
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        with self._resources:
            self.stop_replicas(*self._supervisors)

    @property
    def running_names(self) -> list[str]:
        """The replicas that were started, and not killed or stopped since. Paused ones are included."""
        return [name for name in self.names if name in self._supervisors]

    def start_replica(self, name: str) -> None:
        """Start a stopped or killed replica, without waiting for it."""
        if name in self._supervisors:
            raise FleetgradError(f"{name} is already running")
        # A replica in a network namespace does not listen on loopback, so it looks for etcd only on PATH.
        search_path = os.pathsep.join([*os.get_exec_path(), str(get_default_etcd_prefix() / "bin")])
        prefix = ["/usr/bin/env", f"PATH={search_path}", *self._command_prefixes.get(name, ())]
        arguments = (self.config_paths[name], self._storage_only, prefix, create_parent_death_hook())
        self._supervisors[name] = self._spawner.submit(launcher.start_supervisor, *arguments).result()

    def wait_until_ready(self, names: Sequence[str] | None = None, timeout_seconds: float = 120.0) -> None:
        """Wait until each of `names` votes and serves. The default is all running replicas."""
        names = names or self.running_names
        supervisors = {self.config_paths[name]: self._supervisors[name] for name in names}
        configs = [self.configs[name] for name in names]
        _run_coroutine(launcher.wait_until_ready(configs, supervisors, timeout_seconds))

    def stop_replicas(self, *names: str) -> None:
        """Shut replicas down with SIGTERM, and wait until their processes have exited."""
        supervisors = [self._supervisors.pop(name) for name in names]
        launcher.stop_supervisors([psutil.Process(s.pid) for s in supervisors if s.poll() is None])
        for supervisor in supervisors:
            supervisor.wait()

    def kill_replicas(self, *names: str) -> None:
        """Send SIGKILL to all processes of the replicas at once, and wait until they have exited."""
        processes = [process for name in names for process in self.list_processes(name).values()]
        for name in names:
            self.signal_replica(name, signal.SIGKILL)
        for name in names:
            self._supervisors.pop(name).wait()
        launcher.wait_for_exit(processes, _EXIT_TIMEOUT_SECONDS)

    def signal_replica(self, name: str, signal_number: int) -> None:
        """Signal all processes of a replica at once: SIGSTOP pauses it and SIGCONT resumes it."""
        os.killpg(self._supervisors[name].pid, signal_number)

    def signal_process(self, name: str, process_name: str, signal_number: int) -> None:
        """Signal one process. A killed child is restarted; a killed supervisor ends the replica."""
        deadline = time.monotonic() + _EXIT_TIMEOUT_SECONDS
        while process_name not in (processes := self.list_processes(name)):
            if time.monotonic() > deadline:
                raise FleetgradError(f"{name} has no process_name={process_name!r}, only {list(processes)}")
            time.sleep(0.05)
        processes[process_name].send_signal(signal_number)
        if process_name == "supervisor" and signal_number in (signal.SIGKILL, signal.SIGTERM):
            self._supervisors.pop(name).wait()

    def list_processes(self, name: str) -> dict[str, psutil.Process]:
        """Return the running processes of a running replica, by process name."""
        supervisor = psutil.Process(self._supervisors[name].pid)
        processes = {"supervisor": supervisor}
        for child in supervisor.children():
            with contextlib.suppress(psutil.Error, KeyError):  # It has exited, or has not executed yet.
                processes[child.environ()[PROCESS_NAME_VARIABLE]] = child
        return processes

    def fetch_reports(self) -> dict[str, ReplicaReport]:
        """Return the reports of the supervisors that answer within a second."""

        async def fetch() -> list[ReplicaReport]:
            async with create_session(self.configs[self.names[0]]) as session:
                return await fetch_replica_reports(session, [c.address for c in self.configs.values()])

        return {report.name: report for report in _run_coroutine(fetch())}

    def find_etcd_leader(self) -> str:
        """Return the replica whose etcd member leads, waiting for an election if one is in progress."""
        deadline = time.monotonic() + _EXIT_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            for name, report in self.fetch_reports().items():
                if report.etcd_role is EtcdRole.LEADER:
                    return name
            time.sleep(0.1)
        raise FleetgradError("no replica reports an etcd leader")

    def find_learner_leader(self) -> str | None:
        """Return the replica whose learner wrote the last heartbeat."""
        config = self.configs[self.find_etcd_leader()]

        async def fetch() -> str | None:
            async with create_session(config) as session:
                return await read_leader_name(create_etcd_client(config.address, session))

        return _run_coroutine(fetch())

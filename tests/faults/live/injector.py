"""The steps that faults are built from."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal

import psutil

from benchmarks.testbed.cluster import LivenessError, Testbed, wait_until
from fleetgrad.parent_death import create_parent_death_hook
from fleetgrad.protocol.messages import Refusal, RefusalReason
from fleetgrad.server.supervisor.markers import MarkerStore
from tests.faults.live.failpoints import STAGES, Failpoints
from tests.faults.live.sandbox import Sandbox

REFUSAL_TIMEOUT_SECONDS = 5.0
_REFUSAL_PROBE_COUNT = 4

DiskLoss = Literal["empty", "copy", "snapshot"]
"""A copy of the files shows in their metadata. A block-level snapshot leaves no trace on the machine."""


def _has_stopped(process: psutil.Process, process_name: str) -> bool:
    """Only etcd may have exited, as it does before a rejoin. A paused supervisor does not reap it."""
    try:
        status = process.status()
    except psutil.NoSuchProcess:
        status = psutil.STATUS_ZOMBIE
    has_exited = status == psutil.STATUS_ZOMBIE
    assert process_name == "etcd" or not has_exited, (
        f"{process_name} pid={process.pid} exited before its pause"
    )
    return has_exited or status == psutil.STATUS_STOPPED


class Injector:
    def __init__(
        self, testbed: Testbed, sandbox: Sandbox, failpoints: Mapping[str, Failpoints], rng: random.Random
    ) -> None:
        self.testbed = testbed
        self.cluster = testbed.cluster
        self.sandbox = sandbox
        self.failpoints = failpoints
        self.rng = rng
        self.minority_count = len(self.cluster.names) // 2

    def choose_replicas(self, count: int) -> list[str]:
        """Return distinct replicas. The first is the learner's, etcd's leader or any, with equal odds."""
        names = self.rng.sample(self.cluster.names, len(self.cluster.names))
        find_first = self.rng.choice(
            (self.cluster.find_learner_leader, self.cluster.find_etcd_leader, lambda: None)
        )
        return list(dict.fromkeys([find_first() or names[0], *names]))[:count]

    def list_others(self, names: Sequence[str]) -> list[str]:
        return [name for name in self.cluster.names if name not in names]

    def sleep_randomly(self, max_seconds: float) -> None:
        time.sleep(self.rng.uniform(0, max_seconds))

    def expect_progress_without(self, names: Sequence[str]) -> None:
        self.testbed.wait_for_new_version(self.list_others(names))

    def expect_refusals(self, names: Sequence[str]) -> None:
        """Every request to the running replicas `names` must be refused for lack of a majority."""
        for _, name in itertools.product(range(_REFUSAL_PROBE_COUNT), names):
            reply = self.testbed.probes.request_head(self.cluster.names.index(name), REFUSAL_TIMEOUT_SECONDS)
            if not (isinstance(reply, Refusal) and reply.reason == RefusalReason.NO_QUORUM):
                raise LivenessError(f"expected {name} to refuse with no_quorum; it answered {reply}")

    def stop_at_stage(self, stage_name: str) -> str:
        """Return a replica once the stage's process has stopped there."""
        process_name = STAGES[stage_name].process_name
        names = self.cluster.names if process_name == "learner" else self.choose_replicas(1)
        for name in names:
            self.failpoints[name].arm_stage(stage_name)
        wait_until(
            lambda: not all(self.failpoints[n].is_armed(stage_name) for n in names), f"stage={stage_name}"
        )
        # A standby closes the round as soon as it suspects the stopped leader, so several may have stopped.
        stopped_names = [name for name in names if not self.failpoints[name].disarm_stage(stage_name)]
        processes = [self.cluster.list_processes(name)[process_name] for name in stopped_names]
        wait_until(lambda: all(_has_stopped(p, process_name) for p in processes), f"{process_name} to stop")
        for process in processes[1:]:
            process.send_signal(signal.SIGCONT)
        return stopped_names[0]

    @contextlib.contextmanager
    def kill_replicas(self, names: Sequence[str]) -> Iterator[None]:
        self.cluster.kill_replicas(*names)
        yield
        for name in names:
            self.cluster.start_replica(name)

    @contextlib.contextmanager
    def pause_replicas(self, names: Sequence[str], process_name: str | None = None) -> Iterator[None]:
        """Stop one process of each replica, or all of them."""
        wait_until(
            lambda: all((process_name or "supervisor") in self.cluster.list_processes(n) for n in names),
            f"{process_name} to start",
        )
        processes = {
            process: other_name
            for name in names
            for other_name, process in self.cluster.list_processes(name).items()
            if process_name in (None, other_name)
        }
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.SIGSTOP)
        wait_until(lambda: all(_has_stopped(p, n) for p, n in processes.items()), "a process to stop")
        yield
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.SIGCONT)

    def _set_affinity(self, cores: set[int]) -> None:
        for name in self.cluster.running_names:
            for process in self.cluster.list_processes(name).values():
                with contextlib.suppress(psutil.NoSuchProcess):
                    for thread in process.threads():
                        with contextlib.suppress(ProcessLookupError):
                            os.sched_setaffinity(thread.id, cores)

    @contextlib.contextmanager
    def starve_replicas(self, busy_process_count: int) -> Iterator[None]:
        """Confine all replicas to one core, which `busy_process_count` endless loops also use."""
        cores = os.sched_getaffinity(0)
        shared_cores = {self.rng.choice(sorted(cores))}
        with contextlib.ExitStack() as stack:
            for _ in range(busy_process_count):
                command = [sys.executable, "-c", "while True: pass"]
                process = stack.enter_context(
                    subprocess.Popen(command, preexec_fn=create_parent_death_hook())
                )
                stack.callback(process.kill)
                os.sched_setaffinity(process.pid, shared_cores)
            stack.callback(self._set_affinity, cores)
            self._set_affinity(shared_cores)
            yield

    def drop_packets(
        self, sources: Sequence[str], destinations: Sequence[str], selector: str = ""
    ) -> contextlib.AbstractContextManager[None]:
        hosts = self.sandbox.hosts
        pairs = [(hosts[a], hosts[b]) for a, b in itertools.product(sources, destinations) if a != b]
        return self.sandbox.drop_packets(pairs, selector)

    @contextlib.contextmanager
    def isolate_replicas(self, names: Sequence[str]) -> Iterator[None]:
        """Partition `names` from the other replicas. Clients still reach all of them."""
        others = self.list_others(names)
        with self.drop_packets(names, others), self.drop_packets(others, names):
            yield

    def get_data_path(self, name: str) -> Path:
        return self.cluster.configs[name].data_path

    def prepare_disk_loss(self, name: str, kind: DiskLoss) -> Callable[[], None]:
        """Return a function that empties the stopped replica's disk, or restores its present contents."""
        data_path, copy_path = self.get_data_path(name), self.testbed.directory / f"{name}-copy"
        markers = MarkerStore(self.cluster.configs[name])
        with self.pause_replicas([name]):
            shutil.copytree(data_path, copy_path)
            marker = markers.load_marker()

        def replace_disk() -> None:
            for path in data_path.iterdir():
                if path.is_dir():
                    shutil.rmtree(path)
                else:
                    path.unlink()
            if kind != "empty":
                shutil.copytree(copy_path, data_path, dirs_exist_ok=True)
            if kind == "snapshot":
                markers.save_marker(marker)
            shutil.rmtree(copy_path)

        return replace_disk

    def corrupt_file(self, path: Path) -> None:
        """Truncate the file, or overwrite random ranges of the part that holds data."""
        data_size = max(len(path.read_bytes().rstrip(b"\0")), 1)
        with path.open("r+b") as file:
            if self.rng.random() < 0.25:
                file.truncate(self.rng.randrange(data_size))
                return
            for _ in range(self.rng.choice((1, 8, 64))):
                file.seek(self.rng.randrange(data_size))
                file.write(self.rng.randbytes(self.rng.choice((1, 512))))

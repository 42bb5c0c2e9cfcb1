"""What an operator sees of the run: commands, the committed rounds, and the replicas' resources."""

import contextlib
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from fleetgrad.bench.scale_study.population import format_device_name
from fleetgrad.coordinator.entries import Entry, Rollout, Round
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin_client import AdminClient

_TIMEOUT_SECONDS = 120.0
_COMMANDS = {
    "cluster_status": "cluster status",
    "agents_list": "agents list",
    "agents_list_rare_label": "agents list --label region=r20",
    "agents_show": f"agents show {format_device_name(0)}",
    "agents_suspects": "agents suspects",
    "rollout_show": "rollout show",
}


def _measure_seconds(action: Callable[[], object]) -> float | None:
    """Return None if `action` fails."""
    start_time = time.monotonic()
    try:
        action()
    except (FleetgradError, OSError, subprocess.SubprocessError) as error:
        print(error, getattr(error, "stderr", ""), file=sys.stderr)
        return None
    return time.monotonic() - start_time


def measure_command(directory: Path, command: str) -> float | None:
    """Return the wall seconds of `fleetgrad COMMAND`, with its start-up, or None if it fails."""
    arguments = [sys.executable, "-m", "fleetgrad", *command.split(), "--directory", str(directory)]
    return _measure_seconds(
        partial(subprocess.run, arguments, capture_output=True, check=True, timeout=_TIMEOUT_SECONDS)
    )


def measure_queries(directory: Path) -> dict[str, float | None]:
    client = AdminClient(directory)
    url = client.replicas[0].format_url(client.replicas[0].metrics_port, "http") + "/metrics"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return {name: measure_command(directory, command) for name, command in _COMMANDS.items()} | {
        "scrape": _measure_seconds(lambda: opener.open(url, timeout=_TIMEOUT_SECONDS).read()),
        "dashboard": _measure_seconds(client.get_dashboard),
    }


def sample_resources(cluster: LocalCluster) -> tuple[Counter[str], int]:
    """Return the CPU milliseconds by kind of process, and the largest replica's resident bytes."""
    milliseconds, replica_bytes = Counter[str](), Counter[str]()
    for name in cluster.running_names:
        for process_name, process in cluster.list_processes(name).items():
            with contextlib.suppress(psutil.Error):
                for member in [process, *(() if process_name == "supervisor" else process.children())]:
                    milliseconds[process_name.partition("-")[0]] += round(1000 * sum(member.cpu_times()[:2]))
                    replica_bytes[name] += member.memory_info().rss
    return milliseconds, max(replica_bytes.values())


def find_stop_unix_time(entries: Sequence[Entry]) -> float | None:
    """Return the time of the first entry that stops the whole fleet."""
    for entry in entries:
        if isinstance(body := entry.body, Rollout) and not (body.fraction or body.label_shares):
            return entry.unix_time
    return None


def list_timed_rounds(
    entries: Sequence[Entry], start_unix_time: float, end_unix_time: float, time_scale: float
) -> list[tuple[float, Round]]:
    """Return each round of the period, with the wall seconds from its scheduled close to its entry."""
    rounds = [(entry.unix_time, entry.body) for entry in entries if isinstance(entry.body, Round)]
    return [
        (unix_time - previous_time - previous.next_close_seconds / time_scale, body)
        for (previous_time, previous), (unix_time, body) in pairwise(rounds)
        if start_unix_time <= unix_time <= end_unix_time
    ]


def summarize_rounds(rounds: Sequence[tuple[float, Round]], seconds: float) -> dict[str, Any]:
    if not rounds:
        return {"round_count": 0, "committed_versions": 0}
    return {
        "round_count": len(rounds),
        "committed_versions": sum(body.step is not None for _, body in rounds),
        "pause_reasons": [body.pause_reason for _, body in rounds if body.step is None],
        "mean_row_count": float(np.mean([body.row_count for _, body in rounds])),
        "sampling_rate": float(np.mean([body.sampling_rate for _, body in rounds])),
        "max_close_to_entry_seconds": max(delay for delay, _ in rounds),
        "submissions_per_second": sum(body.row_count for _, body in rounds if body.step) / seconds,
    }

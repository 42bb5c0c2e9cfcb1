"""Time `agents enrol` on one machine, and then the operators' commands, a scrape and the dashboard.

python -m benchmarks.administration DIRECTORY DEVICE_COUNT [REPLICA_COUNT]

REPLICA_COUNT is how many of the three replicas run. A second run reuses DIRECTORY.
"""

import json
import os
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient

_COMMANDS = (
    "cluster status",
    "agents show device-5",
    "agents outcomes device-5",
    "agents list",
    "agents list --label region=7 --label model=3",
    "agents list --label region=none",
    "agents list --revoked",
    "agents list --quarantined",
    "agents suspects",
    "agents quarantine device-6",
    "agents release device-6",
    "agents revoke device-7",
    "agents rotate-key device-8 --public-key {key}",
    "rollout set 0.5",
    "rollout show",
    "rollout set 1 --label region=7",
    "rollout set 0 --label model=3",
    "rollout set 0",
    "rollout show",
    "training pause",
    "training resume",
    "training audit",
    "training job",
    "training configure max_version_lag=90",
    "versions list",
    "versions show",
)


def write_device_file(path: Path, device_count: int) -> None:
    with path.open("w") as file:
        file.write("name,public_key,region,model\n")
        file.writelines(
            f"device-{i},{os.urandom(32).hex()},{i * 50 // device_count},{i % 7}\n"
            for i in range(device_count)
        )


def run_command(directory: Path, command: str) -> dict[str, object]:
    arguments = [*command.format(key=os.urandom(32).hex()).split(), "--directory", str(directory)]
    process = subprocess.Popen([sys.executable, "-m", "fleetgrad", *arguments], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    return {
        "exit_code": process.returncode,
        "client_cpu_seconds": round(usage.ru_utime + usage.ru_stime, 2),
        "client_peak_mb": usage.ru_maxrss // 1024,
    }


def measure_call(name: str, call: Callable[[], object]) -> None:
    start_time, result = time.monotonic(), call()
    row = {"name": name, "seconds": round(time.monotonic() - start_time, 2)}
    print(json.dumps(row | (result if isinstance(result, dict) else {})), flush=True)


def main(directory: Path, device_count: int, replica_count: int = 3) -> None:
    job = JobConfig(coordinator=CoordinatorConfig(min_active_agents=max(device_count * 3 // 20, 1000)))
    is_new = not directory.exists()
    directory.mkdir(exist_ok=True)
    with LocalCluster(directory / "cluster", job) as cluster:
        cluster.stop_replicas(*cluster.names[replica_count:])
        cluster_path, config = cluster.layout.directory, next(iter(cluster.configs.values()))
        client = AdminClient(cluster_path, timeout_seconds=900)
        if is_new:
            write_device_file(path := directory / "devices.csv", device_count)
            measure_call("agents enrol", partial(run_command, cluster_path, f"agents enrol {path}"))
            path.unlink()
        measure_call("device table is current", client.summarize_rollout)
        for name, process in cluster.list_processes(config.name).items():
            print(json.dumps({"process": name, "cpu_seconds": round(sum(process.cpu_times()[:2]), 1)}))
        scrape = urllib.request.Request(
            f"http://{config.address.host}:{config.address.metrics_port}/metrics",
            headers={"Authorization": f"Bearer {client.get_server_key().metrics_token}"},
        )
        for command in ("", *_COMMANDS, ""):
            if command:
                measure_call(command, partial(run_command, cluster_path, command))
            else:
                measure_call("scrape", lambda: urllib.request.urlopen(scrape).read())
                measure_call("dashboard", client.get_dashboard)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))

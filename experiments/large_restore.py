"""Restore the repository of `experiments.archive_growth`, then restart and rejoin a replica.

    python -m experiments.large_restore DIRECTORY

journal/decisions/bounded-archive.md has the results.
"""

import json
import subprocess
import sys
import time
from pathlib import Path

from fleetgrad.bench.soak import measure_restart
from fleetgrad.config.replica import ClusterLayout
from fleetgrad.deployment.local import LocalCluster


def print_result(name: str, value: float) -> None:
    print(json.dumps({name: value}), flush=True)


def main(directory: Path) -> None:
    restored, start_time = directory / "restored", time.monotonic()
    if not restored.exists():
        key_path = ClusterLayout(directory / "cluster").recovery_key_path
        options = ["--take-over", "--recovery-key", key_path, "--directory", restored]
        command = [sys.executable, "-m", "fleetgrad", "backup", "restore", directory / "cluster-repository"]
        subprocess.run([*command, *options], check=True)
        print_result("restore_command_seconds", time.monotonic() - start_time)
    with LocalCluster(restored) as cluster:
        print_result("restore_until_ready_seconds", time.monotonic() - start_time)
        for name in cluster.names:
            print_result("restart_seconds", measure_restart(cluster, [name]))
        for name in cluster.names[1:]:
            print_result("rejoin_seconds", measure_restart(cluster, [name], wipes_disks=True))


if __name__ == "__main__":
    main(Path(sys.argv[1]))

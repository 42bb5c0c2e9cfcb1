"""Count the rounds that three replicas commit on one busy core (journal/decisions/cpu-starvation.md).

Usage: taskset -c 0 python experiments/starved_cluster.py
"""

import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.parent_death import create_parent_death_hook
from fleetgrad.storage.archive import Archive

JOB = JobConfig(
    policy=PolicyConfig(hidden_sizes=(16,), block_count=4),
    learning=LearningConfig(algorithm="unfiltered"),
    coordinator=CoordinatorConfig(round_seconds=2),
)
RECOVERY_SECONDS = 8
MEASURED_SECONDS = 40


def count_rounds(archive: Archive, busy_process_count: int) -> int:
    archive.refresh_state()
    first_round = archive.state.round_index
    with contextlib.ExitStack() as stack:
        for _ in range(busy_process_count):
            # With Linux's autogroup scheduling each session gets an equal share, and each replica is one.
            process = subprocess.Popen(
                ["sh", "-c", "while :; do :; done"],
                start_new_session=True,
                preexec_fn=create_parent_death_hook(),
            )
            stack.callback(stack.enter_context(process).kill)
        time.sleep(MEASURED_SECONDS)
        archive.refresh_state()
    return archive.state.round_index - first_round


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory) / "c", JOB) as cluster:
        archive = Archive(cluster.configs["replica-0"].archive_path, read_only=True)
        for busy_process_count in (4, 8, 12) * 2:
            time.sleep(RECOVERY_SECONDS)
            print(
                f"{busy_process_count=} round_count={count_rounds(archive, busy_process_count)}", flush=True
            )


if __name__ == "__main__":
    main()

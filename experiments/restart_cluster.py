"""Measures the time from a restart of all replicas to the first version, in real time on default links.

The replicas of a local cluster are killed for 60 s, and start a given number of seconds before a round is
due. It prints one JSON line per trial: python experiments/restart_cluster.py LEAD,LEAD,... [KEY=VALUE ...]
"""

import json
import sys
import tempfile
import threading
import time
from pathlib import Path

from fleetgrad.bench.load_study.gradients import PrecomputedTrainer
from fleetgrad.config.scenario import load_scenario
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.simulation.live import run_live_fleet
from fleetgrad.storage.archive import Archive

WARM_UP_SECONDS = 780
OUTAGE_SECONDS = 60
RECOVERY_SECONDS = 90


def run_trials(cluster, leads):
    time.sleep(WARM_UP_SECONDS - RECOVERY_SECONDS)
    archive = Archive(cluster.configs[cluster.names[0]].archive_path, read_only=True)
    for lead_seconds in leads:
        time.sleep(RECOVERY_SECONDS)
        archive.entries.refresh_state()
        state = archive.state
        due_time = state.round_unix_time + state.next_close_seconds
        time.sleep((due_time - lead_seconds - time.time()) % state.config.round_seconds)
        cluster.kill_replicas(*cluster.names)
        archive.entries.refresh_state()
        state = archive.state
        time.sleep(OUTAGE_SECONDS)
        start_time = time.monotonic()
        for name in cluster.names:
            cluster.start_replica(name)
        while archive.state.version == state.version:
            time.sleep(0.05)
            archive.entries.refresh_state()
        rounds = archive.iterate_rounds(state.round_index - 1)
        record = {
            "lead_seconds": lead_seconds,
            "first_version_seconds": round(time.monotonic() - start_time, 1),
            "rows_and_required": [(body.row_count, 2 * body.adversary_bound + 1) for body in rounds],
        }
        print(json.dumps(record), flush=True)


def main():
    leads, *overrides = sys.argv[1:]
    scenario = load_scenario(None, ["hours=2", "fleet.attack=none", "evaluation.episode_count=4", *overrides])
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "c", scenario.job) as cluster,
    ):
        trials = threading.Thread(target=run_trials, args=(cluster, json.loads(f"[{leads}]")), daemon=True)
        trials.start()
        run_live_fleet(
            scenario,
            cluster.layout.directory,
            worker_count=1,
            trainer_type=PrecomputedTrainer,
            report_progress=lambda _: not trials.is_alive(),
        )


if __name__ == "__main__":
    main()

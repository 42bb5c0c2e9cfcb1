import json
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from experiments.starved_cluster import JOB, count_rounds
from fleetgrad.agent.link import Link
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.storage.archive import Archive
from tests.cluster.harness import StorageCluster, wait_until
from tests.cluster.private_network import run_in_private_network
from tests.cluster.test_membership import C
from tests.cluster.test_slow_backlog import restart_with_backlog

ROOT = Path(__file__).parents[2]

pytestmark = pytest.mark.fault


@pytest.mark.xfail(strict=False, reason="recorded-7: some runs under CPU starvation commit almost no round")
def test_replicas_that_share_one_core_with_busy_loops_commit_half_of_their_rounds(tmp_path):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        with LocalCluster(tmp_path / "cluster", JOB) as cluster:
            archive = Archive(cluster.configs["replica-0"].archive_path, read_only=True)
            assert count_rounds(archive, busy_process_count=12) >= 10
    finally:
        os.sched_setaffinity(0, cores)


@pytest.mark.timeout(3600)
@pytest.mark.xfail(run=False, reason="recorded-31: a version can be late after repeated restarts")
def test_version_follows_each_of_six_restarts_within_30_seconds():
    """It takes half an hour, so it runs only with `--runxfail`."""
    command = [sys.executable, ROOT / "experiments/restart_cluster.py", "1,6,11,16,21,26"]
    trials = map(json.loads, subprocess.check_output(command).splitlines())
    assert [trial["first_version_seconds"] <= 30 for trial in trials] == [True] * 6


@pytest.mark.xfail(strict=False, reason="quorum-6: copies fill the link; a race decides how many")
@run_in_private_network
def test_replica_catches_up_within_five_times_the_transfer_time_of_its_backlog(tmp_path):
    with StorageCluster(tmp_path / "cluster") as cluster:
        restart_with_backlog(cluster)
        wait_until(lambda: (report := cluster.fetch_reports().get(C)) and report.is_verified_voter, 20)


@pytest.mark.xfail(strict=True, reason="scale-4: the fourth timeout of a new agent is 108 s")
def test_new_agent_tries_five_replicas_within_100_seconds():
    """A storm of 3,000,000 needs about that long, and the replicas are idle while the agents wait."""
    link, send_time = Link(5, random.Random(0)), 0.0
    for _ in range(4):
        link.record_failure(now := send_time + link.timeout_seconds)
        send_time = max(now, link.resume_time)
    assert send_time < 100

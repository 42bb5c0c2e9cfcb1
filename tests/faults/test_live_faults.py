"""`make campaign-test load-test`. They need user namespaces, `unshare`, `nsenter`, `ip` and four cores."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]

pytestmark = [pytest.mark.fault, pytest.mark.campaign, pytest.mark.timeout(3600)]


def assert_campaign_passes(directory, *arguments):
    command = [sys.executable, "-m", "tests.faults.live", directory / "campaign", *arguments]
    result = subprocess.run([*command, "--agent-count", "300"], cwd=ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr + result.stdout
    check = json.loads(result.stdout)["check"]
    assert check["violation_count"] == 0
    assert [result["promise"] for result in check["promises"] if result["checked_count"] == 0] == [
        "ramp_gradual"
    ]


def test_damaged_etcd_database_neither_answers_nor_spreads_to_a_rejoining_replica(tmp_path):
    """Most random damage is harmless or obvious, and the rest shows only in a later fault."""
    assert_campaign_passes(tmp_path, "disk/corrupt_etcd_database", "disk/empty", "--fault-count", "30")


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize(
    "prefix",
    [
        "kill/",
        "pause/",
        "stage/kill",
        "stage/pause",
        "network/",
        "majority/",
        "clock/",
        "disk/",
        "operator/",
        pytest.param("load/", marks=pytest.mark.load),
    ],
)
def test_cluster_keeps_every_promise_and_recovers(tmp_path, prefix, replica_count):
    assert_campaign_passes(tmp_path, prefix, "--replica-count", str(replica_count))


@pytest.mark.parametrize("round_trip_seconds", ["0", "0.04"])
def test_workers_that_share_confirmations_keep_every_promise(tmp_path, round_trip_seconds):
    """`gateway-0` confirms for the other workers. With the round trip, confirmations overlap."""
    prefixes = ["pause/", "kill/gateway-0", "network/partition_minority", "majority/partition"]
    prefixes += [f"stage/{kind}/after_confirmation" for kind in ("pause_process", "pause_replica")]
    options = ["--gateway-worker-count", "2", "--round-trip-seconds", round_trip_seconds]
    assert_campaign_passes(tmp_path, *prefixes, *options)

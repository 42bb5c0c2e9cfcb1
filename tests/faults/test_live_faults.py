"""`make fault-test`. It needs Linux user namespaces, `unshare`, `nsenter` and `ip`, and about four cores."""

import json
import subprocess
import sys

import pytest

pytestmark = [pytest.mark.fault, pytest.mark.timeout(3600)]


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
        "load/",
    ],
)
def test_cluster_keeps_every_promise_and_recovers(tmp_path, prefix, replica_count):
    command = [sys.executable, "-m", "fleetgrad.simulation.faults.live", tmp_path / "campaign", prefix]
    command += ["--replica-count", str(replica_count), "--agent-count", "300"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr + result.stdout
    check = json.loads(result.stdout)["check"]
    assert check["violation_count"] == 0
    assert [result["promise"] for result in check["promises"] if result["checked_count"] == 0] == []

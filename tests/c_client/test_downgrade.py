"""The program of release 0.8.0 on a state directory of today's program."""

import io
import subprocess
import tarfile

import pytest

from fleetgrad.coordinator.manifest import EXPIRED_DECISION
from fleetgrad.storage.decision_store import DecisionStore
from tests.c_client.conftest import SOURCE_DIRECTORY
from tests.c_client.harness import fetch_policy, roll_back_policy


@pytest.fixture(scope="module")
def earlier_program(sanitized_directory, tmp_path_factory):
    command, directory = ["git", "archive", "7c718498", "."], tmp_path_factory.mktemp("release-0.8.0")
    archive = subprocess.run(command, cwd=SOURCE_DIRECTORY, capture_output=True, check=True)
    with tarfile.open(fileobj=io.BytesIO(archive.stdout)) as source:
        source.extractall(directory, filter="data")
    subprocess.run(["make", "--jobs=2"], cwd=directory, check=True)
    return directory / "build" / "fleetgrad-client"


@pytest.mark.parametrize("later_submission_count", [0, 2])
def test_earlier_program_prints_an_expired_outcome_as_stale(
    device, earlier_program, monkeypatch, later_submission_count
):
    """t-losses-3."""
    options, program = device.write_gradient(0, 1), device._program

    def repeat_submit():
        result = device.submit_gradient(options)
        device.wait_for_daemon_exit()
        return result.status, [(line["outcome"], line["version"]) for line in result.lines]

    with monkeypatch.context() as patch:
        patch.setattr(DecisionStore, "find_decision", lambda *_: EXPIRED_DECISION)
        roll_back_policy(device)
        version = fetch_policy(device)["version"]
        assert repeat_submit() == (2, [("EXPIRED", 0)])
    for seed in range(later_submission_count):
        assert device.submit_gradient(device.write_gradient(1 + seed, version)).status == 0
    assert repeat_submit() == (2, [("EXPIRED", 0)])
    device._program = earlier_program
    assert repeat_submit() == (2, [("STALE", 0)])
    assert device.submit_gradient(device.write_gradient(9, version)).status == 0
    device.wait_for_daemon_exit()
    device._program = program
    assert repeat_submit() == (2, [("EXPIRED", 0)])

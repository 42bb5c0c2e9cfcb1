"""clients-6 (0.8.0): after a fetch, `submit` sends its gradient in its first request."""

import shutil

import pytest

from tests.agent.harness import SMALL_SPEC, World
from tests.c_client.harness import CDevice, ScriptedGateway, fetch_policy


def create_slow_world():
    """Its schedules list the slots of many seconds."""
    settings = {"max_version_lag": 300, "rotation_versions": 300}
    world = World(SMALL_SPEC, round_seconds=3, min_window_rounds=1, **settings)
    world.commit_round()
    return world


@pytest.fixture
def device(sanitized_directory, tmp_path):
    """It has submitted once."""
    with CDevice(
        sanitized_directory / "fleetgrad-client", tmp_path, ScriptedGateway(create_slow_world())
    ) as device:
        assert device.submit_gradient(device.write_gradient(0, 1)).status == 0
        yield device


def is_first_request_a_submission(device, options):
    device.wait_for_daemon_exit()
    device.discard_requests()
    process = device.start_command("submit", *options)
    device.take_replies()
    is_submission = device.gateway.count_pending_submissions() == 1
    process.kill()
    process.wait()
    device.wait_for_daemon_exit()
    return is_submission


@pytest.mark.parametrize("version_offset", [0, -1])
def test_only_a_gradient_of_the_fetched_head_needs_no_probe(device, version_offset):
    options = device.write_gradient(1, fetch_policy(device)["version"] + version_offset)
    assert is_first_request_a_submission(device, options) == (version_offset == 0)
    assert device.submit_gradient(options).status == 0 and device.world.version == 3


def test_used_sequence_number_of_an_earlier_state_is_replaced(device, tmp_path):
    version = fetch_policy(device)["version"]
    device.wait_for_daemon_exit()
    shutil.copytree(device.state_directory, tmp_path / "copy", symlinks=True)
    assert device.submit_gradient(device.write_gradient(1, version)).status == 0
    device.wait_for_daemon_exit()
    shutil.rmtree(device.state_directory)
    (tmp_path / "copy").rename(device.state_directory)
    result = device.submit_gradient(device.write_gradient(2, version))
    assert [(line["outcome"], line["version"]) for line in result.lines] == [("APPLIED", version + 2)]


def delete_state(device):
    device.wait_for_daemon_exit()
    shutil.rmtree(device.state_directory)


def test_first_submit_after_a_fetch_needs_no_probe(sanitized_directory, tmp_path):
    with CDevice(
        sanitized_directory / "fleetgrad-client", tmp_path, ScriptedGateway(create_slow_world())
    ) as device:
        assert is_first_request_a_submission(
            device, device.write_gradient(0, fetch_policy(device)["version"])
        )


@pytest.mark.parametrize("fetch_count", [1, 2])
def test_first_fetch_of_a_lost_state_recovers_the_sequence_number(device, fetch_count):
    delete_state(device)
    *_, version = (fetch_policy(device)["version"] for _ in range(fetch_count))
    options = device.write_gradient(1, version)
    assert is_first_request_a_submission(device, options)
    (line,) = device.submit_gradient(options).lines
    assert (line["outcome"], line["sequence"], device.world.version) == ("APPLIED", 18, version + 1)


def test_state_from_before_the_first_submission_applies_its_gradient_once(sanitized_directory, tmp_path):
    with CDevice(
        sanitized_directory / "fleetgrad-client", tmp_path, ScriptedGateway(create_slow_world())
    ) as device:
        test_used_sequence_number_of_an_earlier_state_is_replaced(device, tmp_path)
        assert device.world.version == 3

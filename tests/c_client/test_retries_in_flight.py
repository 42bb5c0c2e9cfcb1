"""A gateway counts its reply to the highest counter as delivered, so the C program must read it."""

import pytest

from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollout import create_rollout
from tests.c_client.harness import CDevice
from tests.c_client.test_program import (
    STOP_LINE,
    create_gateway,
    fetch_policy,
    has_permission_file,
    roll_back_policy,
    start_waiting_submit,
)


@pytest.fixture
def device(sanitized_directory, tmp_path):
    with CDevice(sanitized_directory / "fleetgrad-client", tmp_path, create_gateway()) as device:
        device.world.commit_round()
        assert fetch_policy(device)["may_act"]
        yield device


def commit_before_retry(device, command):
    """Serve a request, commit `command`, serve the retry, and then deliver both replies in order."""
    first_replies, address = device.take_replies()
    if command == "rollback":
        roll_back_policy(device)
    else:
        device.world.commit_entry(create_rollout(0.0) if command == "stop" else Revocation([2]))
    device.send_replies(first_replies + device.take_replies()[0], address)


@pytest.mark.parametrize("command", ["stop", "revoke"])
def test_fetch_applies_the_stop_in_the_reply_to_its_retry(device, command):
    process = device.start_command("fetch")
    commit_before_retry(device, command)
    (line,) = device.wait_for_result(process).lines
    assert (line["may_act"], line["lease_seconds"], has_permission_file(device)) == (False, 0, False)


def test_fetch_applies_the_rollback_in_the_reply_to_its_retry(device):
    process = device.start_command("fetch")
    commit_before_retry(device, "rollback")
    line = device.wait_for_result(process).lines[-1]
    assert (line["version"], line["is_rolled_back"], line["may_act"]) == (2, True, True)


def test_submit_applies_the_revocation_in_the_reply_to_its_retry(device):
    options = device.write_gradient(0, 1)
    process = start_waiting_submit(device, options)
    process.kill()
    process.wait()
    device.world.commit_round()
    fetch_policy(device)  # also serves the remaining requests of `process`
    process = device.start_command("submit", *options)
    commit_before_retry(device, "revoke")
    *stop_lines, outcome_line = device.wait_for_result(process).lines
    assert (stop_lines, outcome_line["outcome"]) == ([STOP_LINE], "APPLIED")


@pytest.mark.parametrize(("retry_count", "timeout_seconds"), [(1, 7200), (2, 10)])
def test_fetch_succeeds_if_the_replies_to_its_retries_are_lost(device, retry_count, timeout_seconds):
    """After 2 retries, the last one's timeout exceeds `timeout_seconds`."""
    process = device.start_command("fetch", "--timeout-seconds", str(timeout_seconds))
    replies = [device.take_replies() for _ in range(1 + retry_count)]
    device.send_replies(*replies[0])
    result = device.wait_for_result(process)
    assert (result.status, [line["may_act"] for line in result.lines]) == (0, [True])

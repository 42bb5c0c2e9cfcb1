"""A gateway counts its reply to the highest counter as delivered, so the C program must read it."""

import os
import signal
import time
from pathlib import Path

import pytest

from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollout import create_rollout
from tests.c_client.harness import TIMEOUT_SECONDS, CDevice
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


def commit_command(device, command):
    if command == "rollback":
        roll_back_policy(device)
    else:
        device.world.commit_entry(create_rollout(0.0) if command == "stop" else Revocation([2]))


def commit_before_retry(device, command):
    """Serve a request, commit `command`, serve the retry, and then deliver both replies in order."""
    first_replies, address = device.take_replies()
    commit_command(device, command)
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


def start_waiting_fetch(device, *options):
    """Return a fetch that has saved a new version and polls for the reply to a retry, which is not served."""
    policy_path = device.state_directory / "policy"
    old_policy = policy_path.read_bytes()
    device.world.commit_round()
    process = device.start_command("fetch", *options)
    replies = device.take_replies()
    device.wait_for_request()
    time.sleep(1.5)  # Extends the wait, which depends on the round trip.
    device.send_replies(*replies)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (
        policy_path.read_bytes() == old_policy or ") S " not in Path(f"/proc/{process.pid}/stat").read_text()
    ):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    return process


def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)


@pytest.mark.slow
@pytest.mark.parametrize("is_terminated", [False, True])
@pytest.mark.parametrize("command", ["stop", "rollback"])
def test_fetch_reads_the_queued_replies_when_its_wait_ends(device, command, is_terminated):
    process = start_waiting_fetch(device, "--timeout-seconds", "10")
    pause_process(process)
    commit_command(device, command)
    replies, address = device.take_replies()
    device.send_replies([b"invalid", b"invalid", *replies], address)
    if is_terminated:
        process.terminate()
    else:
        time.sleep(10)
    process.send_signal(signal.SIGCONT)
    line = device.wait_for_result(process).lines[-1]
    assert (line["may_act"], line["is_rolled_back"]) == (False, command == "rollback")
    assert not has_permission_file(device)


@pytest.mark.slow
def test_sigterm_during_the_wait_completes_the_fetch(device):
    (device.state_directory / "permission").unlink()
    process = start_waiting_fetch(device)
    process.terminate()
    process.terminate()  # timeout(1) signals both the process and its group.
    assert process.wait(TIMEOUT_SECONDS) == 0
    (line,) = device.wait_for_result(process).lines
    assert (line["version"], line["may_act"], has_permission_file(device)) == (2, True, True)


def terminate_fetch_after_rollback(device):
    roll_back_policy(device)
    process = device.start_command("fetch")
    device.send_replies(*device.take_replies())
    replies = device.take_replies()
    device.take_replies()
    device.take_replies()
    device.send_replies(*replies)
    time.sleep(0.5)
    process.terminate()
    return device.wait_for_result(process)


@pytest.mark.slow
def test_sigterm_during_the_wait_leaves_a_rollback_for_the_next_fetch(device):
    """The caller may discard the parameters of a fetch that it has terminated."""
    result = terminate_fetch_after_rollback(device)
    assert (result.status, has_permission_file(device)) == (-signal.SIGTERM, False)
    assert fetch_policy(device)["is_rolled_back"]

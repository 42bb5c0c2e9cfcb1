"""A gateway counts its reply to the highest counter as delivered, so the C program must read it."""

import os
import signal
import subprocess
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


def queue_stop_behind_last_reply(device):
    """Return a paused fetch. Its socket has the reply to its retry, and then a stop for its first request."""
    process = device.start_command("fetch")
    device.wait_for_request()
    first_request = device._socket.recv(2048)
    replies, address = device.take_replies()
    pause_process(process)
    commit_command(device, "stop")
    device.send_replies([*replies, *device.gateway.exchange_datagram(first_request)], address)
    return process


def test_fetch_reads_a_stop_that_is_queued_behind_the_last_reply(device):
    process = queue_stop_behind_last_reply(device)
    process.send_signal(signal.SIGCONT)
    assert not device.wait_for_result(process).lines[-1]["may_act"]
    assert not has_permission_file(device)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="signal-2: SIGTERM ends the process at once")
def test_terminated_fetch_reads_a_queued_stop(device):
    process = queue_stop_behind_last_reply(device)
    process.terminate()
    process.send_signal(signal.SIGCONT)
    process.wait(TIMEOUT_SECONDS)
    assert not has_permission_file(device)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="signal-3: a pause extends the wait")
def test_pause_does_not_count_as_round_trip_time(device):
    process = device.start_command("fetch")
    replies = device.take_replies()
    device.wait_for_request()
    pause_process(process)
    device.send_replies(*replies)
    time.sleep(10)
    process.send_signal(signal.SIGCONT)
    assert process.wait(4) == 0


@pytest.mark.fault
def test_sigterm_ends_a_command_with_pid_1(device, tmp_path):
    wrapper_path = tmp_path / "run-as-pid-1"
    wrapper_path.write_text(
        f'#!/bin/sh\nexec unshare --map-root-user --pid --kill-child "{device._program}" "$@"'
    )
    wrapper_path.chmod(0o700)
    device._program = wrapper_path
    process = device.start_command("fetch")
    commit_before_retry(device, "rollback")
    device.wait_for_request()
    os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGTERM)
    assert process.wait(10) == 128 + signal.SIGTERM

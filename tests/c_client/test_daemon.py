"""One daemon applies every reply, whatever happens to its commands, and acknowledges each stop."""

import ctypes
import os
import shutil
import signal
import socket
import subprocess
import time
from dataclasses import replace
from pathlib import Path

import pytest

from fleetgrad.agent.identity import write_identity
from tests.c_client.harness import (
    ROLLBACK_LINE,
    STOP_LINE,
    TIMEOUT_SECONDS,
    commit_command,
    create_gateway,
    fetch_policy,
    has_permission_file,
    make_unopenable,
    roll_back_policy,
    start_waiting_submit,
)


def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)


def commit_before_retry(device, process, command):
    """Serve a request, commit `command`, serve the retry, and deliver both replies while `process` waits."""
    first_replies, address = device.take_replies()
    commit_command(device, command)
    pause_process(process)
    device.send_replies([*first_replies, b"invalid", b"invalid", *device.take_replies()[0]], address)
    process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("command", ["stop", "revoke"])
def test_fetch_applies_the_stop_in_the_reply_to_its_retry(device, command):
    process = device.start_command("fetch")
    commit_before_retry(device, process, command)
    (line,) = device.wait_for_result(process).lines
    assert (line["may_act"], line["lease_seconds"], has_permission_file(device)) == (False, 0, False)


def test_fetch_applies_the_rollback_in_the_reply_to_its_retry(device):
    process = device.start_command("fetch")
    commit_before_retry(device, process, "rollback")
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
    first_replies, address = device.take_replies()
    commit_command(device, "revoke")
    retry_replies, _ = device.take_replies()
    os.kill(daemon_pid := device.find_daemon_pid(), signal.SIGSTOP)
    device.send_replies(first_replies + retry_replies, address)
    os.kill(daemon_pid, signal.SIGCONT)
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


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_fetch_prints_its_result_with_a_retry_in_flight_and_then_ignores_sigterm(device, is_rolled_back):
    (device.state_directory / "permission").unlink()
    roll_back_policy(device) if is_rolled_back else device.world.commit_round()
    process = device.start_command("fetch")
    replies = device.take_replies()
    device.take_replies()
    device.send_replies(*replies)
    device.gateway.is_connected = False
    line = device.read_line(process)
    process.terminate()
    process.terminate()  # timeout(1) signals both the process and its group.
    assert (line["version"], line["is_rolled_back"], line["may_act"]) == (2, is_rolled_back, True)
    assert (process.wait(TIMEOUT_SECONDS), has_permission_file(device)) == (0, True)


@pytest.mark.slow
@pytest.mark.parametrize("is_paused", [False, True])
def test_long_round_trip_or_pause_does_not_delay_the_exit(device, is_paused):
    """Release 0.7.0 waited for two such round trips after its last retry."""
    process = device.start_command("fetch")
    replies = device.take_replies()
    device.wait_for_request()
    if is_paused:
        pause_process(process)
        device.send_replies(*replies)
    time.sleep(10)
    device.send_replies(*replies)
    process.send_signal(signal.SIGCONT)
    assert process.wait(4) == 0


def test_fetch_that_is_paused_beyond_its_timeout_prints_the_current_permission(device):
    process = device.start_command("fetch", "--timeout-seconds", "3")
    replies, address = device.take_replies()
    pause_process(process)
    commit_command(device, "stop")
    device.send_replies(replies + device.take_replies()[0], address)
    time.sleep(2)
    process.send_signal(signal.SIGCONT)
    line = device.wait_for_result(process).lines[-1]
    assert (line["version"], line["may_act"], has_permission_file(device)) == (1, False, False)


def test_terminated_fetch_leaves_a_rollback_for_the_next_fetch(device):
    """The caller may discard the parameters of a fetch that it has terminated."""
    roll_back_policy(device)
    process = device.start_command("fetch")
    replies = device.take_replies()
    pause_process(process)
    device.send_replies(*replies)
    process.terminate()
    process.send_signal(signal.SIGCONT)
    result = device.wait_for_result(process)
    assert (result.status, result.lines) == (-signal.SIGTERM, [ROLLBACK_LINE])
    assert not has_permission_file(device)
    device.wait_for_daemon_exit()
    assert fetch_policy(device)["is_rolled_back"]


def queue_stop_behind_last_reply(device):
    """Return a paused fetch that was sent the reply to its retry, and then a stop for its first request."""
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


def test_terminated_fetch_reads_a_queued_stop(device):
    process = queue_stop_behind_last_reply(device)
    process.terminate()
    process.send_signal(signal.SIGCONT)
    assert device.wait_for_result(process).lines == [STOP_LINE]
    assert not has_permission_file(device)


@pytest.mark.parametrize("name", ["fetch", "submit"])
@pytest.mark.parametrize("command", ["stop", "revoke", "rollback"])
def test_stop_is_acknowledged_after_the_permission_file_is_deleted(device, name, command):
    commit_command(device, command)
    process = device.start_command(name, *device.write_gradient(0, 1) * (name == "submit"))
    device.wait_for_request()
    pause_process(process)
    device.serve_until(device.gateway.has_acknowledgement)
    assert not has_permission_file(device)


def test_lost_acknowledgement_is_repeated_after_the_command_has_exited(device):
    commit_command(device, "stop")
    device.gateway.steps = ["disconnect"]
    assert not fetch_policy(device)["may_act"]
    device.discard_requests()
    device.gateway.is_connected = True
    device.wait_for_daemon_exit()
    assert device.gateway.has_acknowledgement()


def test_stop_without_a_permission_file_is_acknowledged_only_after_it_is_printed(device):
    (device.state_directory / "permission").unlink()
    make_unopenable(device, "session")
    commit_command(device, "stop")
    process = device.start_command("fetch")
    device.wait_for_request()
    pause_process(process)
    end_time = time.monotonic() + 2
    device.serve_until(lambda: time.monotonic() > end_time and device.gateway.served_reply_count > 1)
    assert not device.gateway.has_acknowledgement()
    process.send_signal(signal.SIGCONT)
    assert not device.read_line(process)["may_act"]
    device.serve_until(device.gateway.has_acknowledgement)


def test_daemon_exits_with_its_last_command(device):
    assert device.find_daemon_pid() is None
    process = start_waiting_submit(device, device.write_gradient(0, 1))
    assert "in use by another process" in device.run_command("submit", *device.write_gradient(1, 1)).error
    fetch_policy(device)
    assert device.find_daemon_pid()
    process.kill()
    device.wait_for_daemon_exit()


def test_fetches_on_a_read_only_disk_do_not_overlap(device):
    """Otherwise a delayed grant to one could undo the stop that the other has acknowledged."""
    make_unopenable(device, "lock")
    device.start_command("fetch")
    device.wait_for_request()
    device.gateway.is_connected = False
    assert "in use by another process" in device.run_command("fetch", "--timeout-seconds", "0").error


def test_command_fails_if_its_daemon_is_killed_and_its_repeat_applies_once(device):
    process = start_waiting_submit(device, options := device.write_gradient(0, 1))
    device.stop_daemon()
    result = device.wait_for_result(process)
    assert result.status == 1 and "it is safe to repeat the command" in result.error
    assert (device.submit_gradient(options).status, device.world.version) == (0, 2)


def test_commands_share_a_daemon_in_a_state_directory_with_a_long_path(new_device, tmp_path):
    new_device.state_directory = tmp_path / ("long" * 40)
    start_waiting_submit(new_device, new_device.write_gradient(0, 1))
    assert fetch_policy(new_device)["may_act"]


def start_persistent_daemon(device):
    process = device.start_command("daemon", "--fetch-interval-seconds", "1")
    device.serve_until(device.find_daemon_pid)
    return process


@pytest.mark.parametrize("command", ["stop", "rollback"])
def test_persistent_daemon_receives_a_stop_between_commands(device, command):
    process = start_persistent_daemon(device)
    assert fetch_policy(device)["may_act"] and has_permission_file(device)
    commit_command(device, command)
    device.serve_until(device.gateway.has_acknowledgement)
    assert not has_permission_file(device)
    line = fetch_policy(device)
    assert line["may_act"] == line["is_rolled_back"] == has_permission_file(device) == (command == "rollback")
    process.terminate()
    assert device.wait_for_result(process).status == 0


@pytest.mark.parametrize("name", ["lock", "session", "socket"])
def test_persistent_daemon_receives_a_stop_with_an_unusable_state(device, name):
    """service-ro-1."""
    device.wait_for_daemon_exit()
    (device.state_directory / name).mkdir() if name == "socket" else make_unopenable(device, name)
    process = device.start_command("daemon", "--fetch-interval-seconds", "1")
    device.wait_for_request()
    assert fetch_policy(device)["may_act"] and has_permission_file(device)
    commit_command(device, "stop")
    device.serve_until(lambda: not has_permission_file(device))
    process.terminate()
    assert device.wait_for_result(process).status == 0


def start_read_only_service(device):
    device.wait_for_daemon_exit()
    device.discard_requests()
    make_unopenable(device, "lock")
    device.start_command("daemon", "--fetch-interval-seconds", "1")
    device.wait_for_request()


@pytest.mark.parametrize("change", ["emptied", "other", "absent"])
def test_fetch_finds_a_read_only_service_without_its_runtime_socket(device, tmp_path, monkeypatch, change):
    """service-ro-2."""
    runtime_directory = tmp_path / "runtime"
    if change != "absent":
        runtime_directory.mkdir()
    monkeypatch.setenv("FLEETGRAD_RUNTIME_DIRECTORY", str(runtime_directory))
    start_read_only_service(device)
    if change == "emptied":
        shutil.rmtree(runtime_directory / f"fleetgrad-{os.geteuid()}")
    elif change == "other":
        monkeypatch.setenv("FLEETGRAD_RUNTIME_DIRECTORY", str(tmp_path))
    assert fetch_policy(device)["may_act"] and has_permission_file(device)
    commit_command(device, "stop")
    device.serve_until(lambda: not has_permission_file(device))


@pytest.mark.fault
@pytest.mark.parametrize(
    "is_directory_shared",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="service-ro-2"))],
)
def test_fetch_finds_a_read_only_service_from_another_network_namespace(
    device, tmp_path, monkeypatch, is_directory_shared
):
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        pytest.skip("unshare --net is not permitted")
    start_read_only_service(device)
    if not is_directory_shared:
        monkeypatch.setenv("FLEETGRAD_RUNTIME_DIRECTORY", str(tmp_path))
    assert fetch_policy(device, preexec_fn=enter_network_namespace)["may_act"]


@pytest.mark.skipif(os.geteuid() != 0, reason="seteuid needs root")
@pytest.mark.parametrize("is_listener", [False, True])
def test_abstract_socket_rejects_a_peer_of_another_user(device, is_listener):
    status = device.state_directory.stat()
    address = f"\0fleetgrad-{status.st_dev:x}-{status.st_ino:x}".ljust(108, "\0")
    device.wait_for_daemon_exit() if is_listener else start_read_only_service(device)
    peer = device.enter_context(socket.socket(socket.AF_UNIX))
    peer.settimeout(TIMEOUT_SECONDS)
    os.seteuid(10001)
    try:
        if is_listener:
            peer.bind(address)
            peer.listen()
        else:
            peer.connect(address)
    finally:
        os.seteuid(0)
    if is_listener:
        assert fetch_policy(device)["may_act"]
        peer = device.enter_context(peer.accept()[0])
    assert peer.recv(1) == b""


def enter_network_namespace():
    assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET


def test_reboot_ends_a_permission_granted_after_the_runtime_directory_was_emptied(
    device, tmp_path, monkeypatch
):
    """service-ro-2."""
    device.wait_for_daemon_exit()
    monkeypatch.setenv("FLEETGRAD_RUNTIME_DIRECTORY", str(tmp_path))
    start_persistent_daemon(device)
    for _ in range(2):
        assert fetch_policy(device)["may_act"] and has_permission_file(device)
        shutil.rmtree(tmp_path / f"fleetgrad-{os.geteuid()}")  # a reboot also empties the tmpfs
        assert not has_permission_file(device)


def test_persistent_daemon_exits_once_its_state_is_writable(device):
    device.wait_for_daemon_exit()
    make_unopenable(device, "lock")
    process = device.start_command("daemon", "--fetch-interval-seconds", "1")
    device.wait_for_request()
    (device.state_directory / "lock").unlink()
    assert device.submit_gradient(device.write_gradient(0, 1)).status == 0
    result = device.wait_for_result(process)
    assert result.status == 1 and "has become writable" in result.error


@pytest.mark.parametrize("change", ["provisioning file", "deleted"])
def test_persistent_daemon_exits_if_its_files_are_replaced(device, tmp_path, change):
    process = start_persistent_daemon(device)
    if change == "deleted":
        device.state_directory.rename(tmp_path / "old")
    else:
        (tmp_path / "device.json").unlink()
        write_identity(
            tmp_path / "device.json", replace(device.identity, replicas=device.identity.replicas * 2)
        )
    assert fetch_policy(device)["may_act"]
    result = device.wait_for_result(process)
    assert result.status == 1 and change in result.error


@pytest.mark.parametrize("stopped_name", ["state", "copy"])
def test_stop_ends_the_permission_of_every_copy_of_the_state(device, tmp_path, stopped_name):
    shutil.copytree(device.state_directory, tmp_path / "copy", symlinks=True)
    device.state_directory = tmp_path / stopped_name
    commit_command(device, "stop")
    fetch_policy(device)
    assert not any((tmp_path / name / "permission").exists() for name in ("state", "copy"))


@pytest.mark.parametrize("is_regular_file", [False, True], ids=["link", "release_0.7.0"])
def test_reboot_ends_the_permission(device, is_regular_file):
    (path := device.state_directory / "permission").resolve().unlink()  # a reboot empties the tmpfs
    assert not has_permission_file(device)
    if is_regular_file:
        path.unlink()
        path.touch()
    assert device.submit_gradient(device.write_gradient(0, 1)).status == 0
    assert not has_permission_file(device)
    assert fetch_policy(device)["may_act"] and has_permission_file(device)


def test_permission_is_a_regular_file_without_a_runtime_directory(device, tmp_path, monkeypatch):
    monkeypatch.setenv("FLEETGRAD_RUNTIME_DIRECTORY", str(tmp_path / "absent"))
    assert "cannot use the runtime directory" in device.run_command("fetch").error
    assert has_permission_file(device) and not (device.state_directory / "permission").is_symlink()
    commit_command(device, "stop")
    fetch_policy(device)
    assert not has_permission_file(device)


def test_revocation_on_a_read_only_disk_outlasts_a_restore(device):
    make_unopenable(device, "lock", "revoked")
    commit_command(device, "revoke")
    device.run_command("fetch")
    device.gateway = create_gateway()
    device.gateway.world.commit_round()
    assert not fetch_policy(device)["may_act"]


@pytest.mark.fault
def test_sigterm_ends_a_command_with_pid_1(device, tmp_path):
    wrapper_path = tmp_path / "run-as-pid-1"
    wrapper_path.write_text(
        f'#!/bin/sh\nexec unshare --map-root-user --pid --kill-child "{device._program}" "$@"'
    )
    wrapper_path.chmod(0o700)
    device._program = wrapper_path
    process = device.start_command("fetch")
    device.wait_for_request()
    os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGTERM)
    assert process.wait(10) == 128 + signal.SIGTERM


def test_service_without_automatic_fetches_polls_for_an_earlier_lease(device):
    device.wait_for_daemon_exit()
    commit_command(device, "stop")
    device.start_command("daemon", "--fetch-interval-seconds", "0")
    device.serve_until(lambda: not has_permission_file(device))


def test_fetch_of_an_unchanged_version_does_not_rewrite_the_policy(device):
    device.wait_for_daemon_exit()
    status = (device.state_directory / "policy").stat()
    fetch_policy(device)
    assert (device.state_directory / "policy").stat().st_mtime_ns == status.st_mtime_ns


@pytest.mark.slow
@pytest.mark.parametrize("has_runtime_directory", [True, False])
def test_blocked_write_ends_the_permission(device, tmp_path, monkeypatch, has_runtime_directory):
    if not has_runtime_directory:
        device.wait_for_daemon_exit()
        monkeypatch.setenv("FLEETGRAD_RUNTIME_DIRECTORY", str(tmp_path / "absent"))
        assert fetch_policy(device)["may_act"] and has_permission_file(device)
    device.wait_for_daemon_exit()
    os.mkfifo(device.state_directory / "session.new")  # opening it blocks
    start_time = time.monotonic()
    device.start_command("daemon")
    device.serve_until(lambda: not has_permission_file(device))
    assert time.monotonic() - start_time >= 30

"""The C program with concurrent and repeated commands, and with a failing disk."""

import os
import resource
import signal

import pytest

from fleetgrad.agent.controller import Agent
from fleetgrad.agent.store import FileStore
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from tests.agent.harness import SMALL_SPEC, World
from tests.agent.test_settings import PROVISIONED, update_job
from tests.c_client.harness import CDevice, ScriptedGateway

STOP_LINE = {"may_act": False, "lease_seconds": 0}
ROLLBACK_LINE = {"is_rolled_back": True} | STOP_LINE
MAX_HISTORY_COUNT = 256


def create_gateway():
    settings = {"max_version_lag": 300, "rotation_versions": 300}
    return ScriptedGateway(World(SMALL_SPEC, round_seconds=0.02, min_window_rounds=1, **settings))


@pytest.fixture
def new_device(sanitized_directory, tmp_path):
    with CDevice(sanitized_directory / "fleetgrad-client", tmp_path, create_gateway()) as device:
        device.world.commit_round()
        yield device


@pytest.fixture
def device(new_device):
    """It may act on version 1."""
    assert fetch_policy(new_device)["may_act"]
    return new_device


def fetch_policy(device, *arguments, **process_options):
    result = device.run_command("fetch", *arguments, **process_options)
    assert result.status == 0, result.error
    (line,) = result.lines
    return line


def has_permission_file(device):
    return (device.state_directory / "permission").exists()


def roll_back_policy(device):
    device.world.commit_entry(create_rollback(device.world.archive, 0, "test"))


def start_waiting_submit(device, options):
    process = device.start_command("submit", *options)
    device.serve_until(device.gateway.count_pending_submissions)
    return process


def limit_file_size(byte_count):
    """Return the options of a process whose writes fail after `byte_count` bytes, as on a full disk."""

    def set_limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, byte_count))

    return {"preexec_fn": set_limit}


@pytest.mark.parametrize("failure", ["parameters", "stdout", "kill"])
def test_rollback_is_reported_until_a_fetch_has_delivered_its_result(device, tmp_path, failure):
    roll_back_policy(device)
    if failure == "parameters":
        result = device.run_command("fetch", "--parameters", tmp_path / "absent" / "parameters")
        assert (result.status, result.lines) == (1, [ROLLBACK_LINE])
    elif failure == "stdout":
        with open("/dev/full", "wb") as output:
            assert device.run_command("fetch", stdout=output).status == 1
    else:
        device.gateway.steps = ["disconnect"]
        process = device.start_command("fetch")
        device.serve_until(lambda: not has_permission_file(device))
        process.kill()
        process.wait()
        device.gateway.is_connected = True
    assert not has_permission_file(device)
    lines = [fetch_policy(device) for _ in range(2)]
    assert [(line["is_rolled_back"], line["may_act"]) for line in lines] == [(True, True), (False, True)]
    assert has_permission_file(device)


@pytest.mark.parametrize("is_rollback", [False, True])
def test_waiting_submit_reports_a_stop_and_does_not_block_a_fetch(device, is_rollback):
    options = device.write_gradient(0, 1)
    process = start_waiting_submit(device, options)
    if is_rollback:
        roll_back_policy(device)
    else:
        device.world.commit_entry(create_rollout(0.0))
    assert device.read_line(process) == (ROLLBACK_LINE if is_rollback else STOP_LINE)
    assert not has_permission_file(device)
    line = fetch_policy(device)
    assert line["is_rolled_back"] if is_rollback else not line["may_act"]
    assert process.poll() is None


def test_late_reply_to_a_fetch_does_not_undo_the_stop_that_a_submit_received(device):
    fetch = device.start_command("fetch")
    late_replies = device.take_replies()
    device.world.commit_entry(create_rollout(0.0))
    start_waiting_submit(device, device.write_gradient(0, 1))
    device.send_replies(*late_replies)
    assert [line["may_act"] for line in device.wait_for_result(fetch).lines] == [False]
    assert not has_permission_file(device)


def test_fetch_keeps_the_submission_that_was_saved_while_it_waited(device):
    fetch, options = device.start_command("fetch"), device.write_gradient(0, 1)
    late_replies = device.take_replies()
    expected_lines = device.submit_gradient(options).lines
    device.send_replies(*late_replies)
    assert device.wait_for_result(fetch).status == 0
    assert (device.submit_gradient(options).lines, device.world.version) == (expected_lines, 2)


def test_repeating_an_interrupted_submit_after_other_commands_applies_it_once(device):
    commands = [device.write_gradient(seed, 1) for seed in range(3)]
    process = start_waiting_submit(device, commands[0])
    process.kill()
    process.wait()
    versions = []
    for index in (1, 0, 2, 1, 0, 2):
        versions.append(device.submit_gradient(commands[index]).lines[-1]["version"])
        fetch_policy(device)
    assert (versions, device.world.version) == ([3, 2, 4, 3, 2, 4], 4)


@pytest.mark.slow
def test_gradient_that_has_left_the_history_is_refused_while_it_is_not_stale(device):
    for version in range(1, MAX_HISTORY_COUNT + 3):
        assert device.submit_gradient(device.write_gradient(version, version)).status == 0
    result = device.submit_gradient(device.write_gradient(1, 1))
    assert (result.status, device.world.version) == (1, MAX_HISTORY_COUNT + 3)
    assert "may have been applied" in result.error


def test_base_version_above_the_head_is_refused_and_blocks_nothing(device):
    result = device.submit_gradient(device.write_gradient(0, 1000))
    assert result.status == 1 and "base_version=1000 is above" in result.error
    device.world.commit_round()  # a version that the device has not fetched is valid
    assert device.submit_gradient(device.write_gradient(0, 2)).status == 0


def test_failed_write_leaves_no_partial_file(device):
    device.world.commit_round()
    size = (device.state_directory / "policy").stat().st_size
    assert "cannot write" in device.run_command("fetch", **limit_file_size(size - 1)).error
    assert not list(device.state_directory.glob("*.new"))


def test_first_fetch_succeeds_on_a_full_disk(new_device):
    assert fetch_policy(new_device, **limit_file_size(0))["may_act"]


@pytest.mark.parametrize("name", ["lock", "session", "policy", "server"])
def test_file_that_cannot_be_opened_does_not_hide_a_stop(device, name):
    path = device.state_directory / name
    path.unlink()
    path.symlink_to(name)
    device.world.commit_entry(create_rollout(0.0))
    assert not fetch_policy(device)["may_act"]


def test_revocation_on_a_full_disk_outlasts_a_cluster_that_lost_it(device):
    device.world.commit_entry(Revocation([2]))
    assert device.run_command("fetch", **limit_file_size(0)).lines == [STOP_LINE]
    device.gateway = create_gateway()
    device.gateway.world.commit_round()
    assert not fetch_policy(device)["may_act"]


def test_first_fetch_prints_the_settings_of_the_first_job(new_device):
    update_job(new_device.world, PROVISIONED)
    assert tuple(fetch_policy(new_device)["reward_weights"]) == PROVISIONED.reward_weights


def test_python_agent_recovers_from_the_state_of_the_c_program(device):
    agent = Agent(device.identity, 0, store=FileStore(device.state_directory))
    for now in range(60):
        for transmission in agent.poll(now):
            for reply in device.gateway.exchange_datagram(transmission.datagram):
                agent.receive(reply, now)
    assert agent.policy.version == 1


@pytest.mark.parametrize("fetches_head", [True, False])
def test_gradient_of_an_earlier_rotation_has_the_active_block(new_device, fetches_head):
    world = World(SMALL_SPEC, round_seconds=0.02, min_window_rounds=1, max_version_lag=6, rotation_versions=3)
    new_device.world, new_device.gateway = world, ScriptedGateway(world)
    for _ in range(6):
        world.commit_round()
        if world.version == (6 if fetches_head else 2):
            fetch_policy(new_device)
    assert new_device.submit_gradient(new_device.write_gradient(0, 2)).status == 0


def test_submit_keeps_the_report_of_the_last_fetch(device):
    update_job(device.world, PROVISIONED)
    fetch_policy(device)
    for fault, activity in [(2, 3), (0, 1)]:
        fetch_policy(device, "--fault", str(fault), "--activity", str(activity))
        assert device.submit_gradient(device.write_gradient(fault, device.world.version)).status == 0
        (session,) = device.world.gateways[0].list_sessions()
        assert (session.fault, session.report.activity) == (fault, activity)


def test_submit_keeps_a_fault_that_the_last_fetch_could_not_save(device):
    update_job(device.world, PROVISIONED)
    fetch_policy(device)
    fetch_policy(device, "--fault", "2", **limit_file_size(0))
    assert device.submit_gradient(device.write_gradient(0, device.world.version)).status == 0
    (session,) = device.world.gateways[0].list_sessions()
    assert session.fault == 2


@pytest.mark.parametrize("fetch_count", [1, 3])
@pytest.mark.parametrize("unwritten_names", [["report"], ["report", "session"]], ids=["0.6.0", "read_only"])
def test_submit_does_not_repeat_an_outdated_report(device, unwritten_names, fetch_count):
    update_job(device.world, PROVISIONED)
    fetch_policy(device)
    earlier_files = {name: (device.state_directory / name).read_bytes() for name in unwritten_names}
    for _ in range(fetch_count):
        fetch_policy(device, "--fault", "2")
    for name, content in earlier_files.items():
        (device.state_directory / name).write_bytes(content)
    for seed in range(2):
        assert device.submit_gradient(device.write_gradient(seed, device.world.version)).status == 0
        (session,) = device.world.gateways[0].list_sessions()
        assert session.fault == 2


def test_second_submit_after_a_fetch_records_the_stop_that_it_receives(device):
    update_job(device.world, PROVISIONED)
    for _ in range(2):
        fetch_policy(device)
    device.submit_gradient(device.write_gradient(0, device.world.version))
    (session,) = device.world.gateways[0].list_sessions()
    assert session.is_permitted
    device.world.commit_entry(create_rollout(0.0))
    device.submit_gradient(device.write_gradient(1, device.world.version))
    assert not session.is_permitted


def test_submit_without_activity_records_the_stop_that_it_receives(device):
    update_job(device.world, PROVISIONED)
    for _ in range(2):
        fetch_policy(device)
    (session,) = device.world.gateways[0].list_sessions()
    assert session.is_permitted
    device.world.commit_entry(create_rollout(0.0))
    device.submit_gradient(device.write_gradient(0, device.world.version))
    assert not session.is_permitted


def test_submit_on_released_state_keeps_the_report(device):
    update_job(device.world, PROVISIONED)
    fetch_policy(device)
    fetch_policy(device, "--fault", "2", "--activity", "1")
    (device.state_directory / "report").unlink()  # release 0.6.0 saved none
    assert device.submit_gradient(device.write_gradient(0, device.world.version)).status == 0
    (session,) = device.world.gateways[0].list_sessions()
    assert (session.fault, session.report.activity) == (2, 1)
    fetch_policy(device)
    assert (session.fault, session.report.activity) == (0, 0)


@pytest.mark.parametrize("is_terminated", [True, pytest.param(False, marks=pytest.mark.slow)])
def test_fetch_reports_a_stop_although_it_cannot_complete(device, is_terminated):
    roll_back_policy(device)
    device.gateway.steps = ["disconnect"]
    process = device.start_command("fetch", "--timeout-seconds", "7200")
    device.serve_until(lambda: not has_permission_file(device))
    if is_terminated:
        device.take_replies()  # its next request follows the handling of the stop
        process.terminate()
    assert device.read_line(process) == ROLLBACK_LINE


def test_submit_that_waits_for_its_gradient_does_not_block_a_fetch(device, tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    device.start_command("submit", "--gradient", path, "--base-version", "1")
    with open(path, "wb"):
        assert fetch_policy(device)["may_act"]

"""The C program with concurrent and repeated commands, and with a failing disk."""

import os
import time

import pytest

from fleetgrad.agent.controller import Agent
from fleetgrad.agent.store import FileStore
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollout import create_rollout
from tests.agent.harness import SMALL_SPEC, World, refuse_sections
from tests.agent.test_settings import PROVISIONED, update_job
from tests.c_client.harness import (
    ROLLBACK_LINE,
    STOP_LINE,
    TIMEOUT_SECONDS,
    CDevice,
    ScriptedGateway,
    commit_command,
    create_gateway,
    fetch_policy,
    has_permission_file,
    limit_file_size,
    make_unopenable,
    roll_back_policy,
    start_waiting_submit,
)

MAX_HISTORY_COUNT = 256


@pytest.fixture
def large_device(sanitized_directory, tmp_path):
    """It may act on version 1, and the rollback that follows needs several requests."""
    (directory := tmp_path / "large").mkdir()
    with CDevice(sanitized_directory / "fleetgrad-client", directory, ScriptedGateway(World())) as device:
        device.world.commit_round()
        assert fetch_policy(device)["may_act"]
        device.world.change_blocks(60)
        yield device


@pytest.mark.parametrize("failure", ["parameters", "stdout", "kill"])
def test_rollback_is_reported_until_a_fetch_has_delivered_its_result(large_device, tmp_path, failure):
    device = large_device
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
    make_unopenable(device, name)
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
        time.sleep(world.config.round_seconds)  # the client relies on rounds not closing early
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
        assert device.gateway.get_report() == (fault, activity)


def test_submit_keeps_a_fault_that_the_last_fetch_could_not_save(device):
    update_job(device.world, PROVISIONED)
    fetch_policy(device)
    fetch_policy(device, "--fault", "2", **limit_file_size(0))
    assert device.submit_gradient(device.write_gradient(0, device.world.version)).status == 0
    assert device.gateway.get_report() == (2, 0)


@pytest.mark.parametrize("fetch_count", [1, 3])
def test_submit_on_an_earlier_session_keeps_the_report(device, fetch_count):
    update_job(device.world, PROVISIONED)
    fetch_policy(device)
    earlier_session = (device.state_directory / "session").read_bytes()
    for _ in range(fetch_count):
        fetch_policy(device, "--fault", "2", "--activity", "1")
    (device.state_directory / "session").write_bytes(earlier_session)
    for seed in range(2):
        assert device.submit_gradient(device.write_gradient(seed, device.world.version)).status == 0
        assert device.gateway.get_report() == (2, 1)
    fetch_policy(device)
    assert device.gateway.get_report() == (0, 0)


def test_submit_keeps_an_unsaved_fault_if_the_replay_refusal_is_lost(device):
    update_job(device.world, PROVISIONED)
    fetch_policy(device)
    make_unopenable(device, "lock")  # without the lock, a fetch writes no record
    fetch_policy(device, "--fault", "2")
    (device.state_directory / "lock").unlink()
    device.gateway.steps = ["drop_last"]
    assert device.submit_gradient(device.write_gradient(0, device.world.version)).status == 0
    assert device.gateway.get_report() == (2, 0)


def test_program_follows_and_trains_with_a_gateway_of_release_0_7_0(new_device, monkeypatch):
    refuse_sections(monkeypatch)
    assert fetch_policy(new_device)["may_act"]
    assert new_device.submit_gradient(new_device.write_gradient(0, 1)).status == 0
    commit_command(new_device, "stop")
    assert not fetch_policy(new_device)["may_act"]


@pytest.mark.parametrize("is_terminated", [True, pytest.param(False, marks=pytest.mark.slow)])
def test_fetch_reports_a_stop_although_it_cannot_complete(large_device, is_terminated):
    device = large_device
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


def test_fetch_prints_the_seconds_until_the_next_slot(new_device):
    world = World(SMALL_SPEC, round_seconds=300, min_window_rounds=1)
    new_device.world, new_device.gateway = world, ScriptedGateway(world)
    assert 300 - TIMEOUT_SECONDS <= fetch_policy(new_device)["slot_seconds"] <= 300

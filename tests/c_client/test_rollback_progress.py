"""After a rollback, processes that each last one round trip must reach a lease."""

import pytest

from fleetgrad.agent.controller import Agent
from fleetgrad.coordinator.rollout import create_rollout
from tests.agent.harness import MemoryStore
from tests.c_client.harness import (
    ROLLBACK_LINE,
    create_gateway,
    create_identity,
    fetch_policy,
    limit_file_size,
    roll_back_policy,
    start_waiting_submit,
)


@pytest.fixture
def device(device):
    roll_back_policy(device)
    return device


def fail_after_download(device):
    result = device.run_command("fetch", "--parameters", device.state_directory / "absent" / "parameters")
    assert (result.status, result.lines[-1]) == (1, ROLLBACK_LINE)
    device.wait_for_daemon_exit()


def fetch_with_one_reply(device, **process_options):
    """Drop all requests after the first one that is served. Return the last line."""
    process = device.start_command("fetch", "--timeout-seconds", "8", **process_options)
    initial_count = device.gateway.served_reply_count
    device.serve_until(lambda: device.gateway.served_reply_count > initial_count)
    device.gateway.is_connected = False
    result = device.wait_for_result(process)
    device.stop_daemon()
    device.discard_requests()
    device.gateway.is_connected = True
    return result.lines[-1]


def summarize_line(line):
    return line.get("version"), line["is_rolled_back"], line["may_act"]


@pytest.mark.parametrize("process_options", [{}, limit_file_size(0)], ids=["writable", "full_disk"])
def test_fetch_gets_a_lease_from_the_reply_that_reports_the_rollback(device, process_options):
    assert summarize_line(fetch_with_one_reply(device, **process_options)) == (2, True, True)


def test_repeated_fetch_needs_one_reply_during_a_submit(device):
    fail_after_download(device)
    process = device.start_command("fetch", "--timeout-seconds", "8")
    replies = device.take_replies()
    start_waiting_submit(device, device.write_gradient(0, 2))
    device.gateway.is_connected = False
    device.send_replies(*replies)
    assert device.wait_for_result(process).lines[-1]["may_act"]


def test_repeated_fetch_needs_one_reply_after_an_error(device):
    fail_after_download(device)
    assert summarize_line(fetch_with_one_reply(device)) == (2, True, True)
    assert summarize_line(fetch_policy(device)) == (2, False, True)


def test_repeated_fetch_gives_no_lease_if_the_saved_version_was_rolled_back(device):
    fail_after_download(device)
    roll_back_policy(device)
    assert summarize_line(fetch_policy(device)) == (3, True, True)


def test_repeated_fetch_applies_a_stop(device):
    fail_after_download(device)
    device.world.commit_entry(create_rollout(0.0))
    assert summarize_line(fetch_policy(device)) == (2, True, False)


def test_repeated_fetch_reports_the_rollback_without_a_reply(device):
    fail_after_download(device)
    device.gateway.is_connected = False
    assert device.run_command("fetch", "--timeout-seconds", "0").lines == [ROLLBACK_LINE]


def test_submit_reports_the_rollback_until_a_fetch_completes(device):
    fail_after_download(device)
    assert device.read_line(start_waiting_submit(device, device.write_gradient(0, 2))) == ROLLBACK_LINE


@pytest.mark.parametrize("name", ["rollback", "policy", "session"])
def test_rollback_is_reported_after_the_loss_of_a_file(device, name):
    fail_after_download(device)
    (device.state_directory / name).unlink()
    assert summarize_line(fetch_policy(device)) == (2, True, True)


def test_marker_of_a_completed_fetch_is_ignored(device):
    fetch_policy(device)
    (device.state_directory / "rollback").touch()
    assert summarize_line(fetch_policy(device)) == (2, False, True)


def test_python_agent_gets_a_lease_from_the_reply_that_reports_the_rollback():
    gateway, store = create_gateway(), MemoryStore()
    gateway.world.commit_round()

    def run_session(start_time, poll_count):
        agent = Agent(create_identity(gateway.world), start_time, store=store)
        now = start_time
        for _ in range(poll_count):
            while not (transmissions := agent.poll(now)):
                now = max(now, agent.next_poll_time) + 0.1
            for transmission in transmissions:
                for reply in gateway.exchange_datagram(transmission.datagram):
                    agent.receive(reply, now)
        return agent.policy.version, agent.policy.may_act

    assert run_session(0.0, 3) == (1, True)
    roll_back_policy(gateway)
    assert run_session(3600.0, 1) == (2, True)

"""The agent acknowledges a stop promptly, and only once no restart can undo it."""

import errno

import pytest

from fleetgrad import __version__
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.protocol.messages import DeviceActivity, Refusal, RefusalReason
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World, refuse_sections
from tests.agent.test_lease import may_act

COMMANDS = ["stop", "revoke", "rollback", "rollback revoke"]


@pytest.fixture
def device():
    """A device that acts, and only fetches."""
    device = Controller(World(SMALL_SPEC))
    device.has_gradients = False
    device.world.run_until(lambda: may_act(device), 60)
    return device


def commit_commands(device, commands):
    world = device.world
    for command in commands.split():
        if command == "rollback":
            world.commit_entry(create_rollback(world.archive, 0, "test"))
        else:
            world.commit_entry(create_rollout(0.0) if command == "stop" else Revocation([device.agent_index]))


def list_token_times(*message_lists):
    return sorted(time for messages in message_lists for time, message in messages if message.stop_token)


@pytest.mark.parametrize("commands", COMMANDS)
def test_stop_is_acknowledged_at_once_in_one_request(device, commands):
    commit_commands(device, commands)
    device.world.run_for(2 * HOUR)
    acknowledgement_time, *later_times = list_token_times(device.requests, device.polls)
    assert 0 < acknowledgement_time - list_token_times(device.replies, device.poll_replies)[0] < 0.01
    assert all(time > acknowledgement_time + 2 for time, _ in device.polls if time in later_times)
    acknowledgement = dict(device.requests + device.polls)[acknowledgement_time]
    assert (acknowledgement.report.activity == DeviceActivity.OFF) == (commands != "rollback")
    tokens = [reply.stop_token for _, reply in device.replies + device.poll_replies if reply.stop_token]
    assert acknowledgement.stop_token in tokens
    assert device.requests[-1][1].stop_token
    assert device.agent.refusal_reason == (RefusalReason.REVOKED if "revoke" in commands else None)


@pytest.mark.parametrize("commands", COMMANDS)
def test_lost_acknowledgement_is_repeated_and_needs_no_cookie(device, commands):
    commit_commands(device, commands)
    device.draw_delays = lambda _: (
        [] if 0 < len(list_token_times(device.requests, device.polls)) < 3 else [0.5]
    )
    device.world.run_until(lambda: list_token_times(device.requests, device.polls), HOUR)
    device.host = "another address"
    device.world.run_for(60)
    assert len(list_token_times(device.requests, device.polls)) == 3
    (reply,) = [
        reply
        for time, reply in device.replies + device.poll_replies
        if time > list_token_times(device.requests, device.polls)[-1]
    ]
    assert getattr(reply, "reason", None) in (None, RefusalReason.REVOKED)


def test_no_request_is_sent_while_the_saved_lease_cannot_be_deleted(device):
    device.boot_store.error_number = errno.EROFS
    commit_commands(device, "stop")
    device.world.run_until(lambda: not may_act(device), HOUR)
    device.world.run_for(2 * HOUR)
    assert max(dict(device.requests + device.polls)) < max(dict(device.replies + device.poll_replies))
    assert not list_token_times(device.requests, device.polls)
    device.boot_store.error_number = 0
    device.world.run_until(lambda: list_token_times(device.requests, device.polls), 70)


def test_sections_are_omitted_for_a_gateway_of_release_0_7_0(device, monkeypatch):
    world, device.has_gradients = device.world, True
    device.agent.report_activity(DeviceActivity.REFUSING)
    refuse_sections(monkeypatch)
    world.run_until(lambda: device.count_applied() >= 3 or device.agent.refusal_reason, HOUR / 2)
    assert device.agent.refusal_reason is None
    refused_polls = [reply for _, reply in device.poll_replies if isinstance(reply, Refusal)]
    refusal_count = sum(gateway.counters["refused_malformed"] for gateway in world.gateways)
    assert len(refused_polls) <= 1 + world.now / 600 and 1 <= refusal_count <= len(refused_polls) + 2
    activity, release = [request.report for _, request in device.requests if request.fetch][-1]
    assert (activity, ".".join(map(str, release))) == (DeviceActivity.REFUSING, __version__)
    monkeypatch.undo()
    world.run_until(lambda: device.requests[-1][1].has_sections, 1200, step_seconds=60)

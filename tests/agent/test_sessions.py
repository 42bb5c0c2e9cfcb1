"""The start and the end of a session on a 600 s link, which returns with a new address."""

import pytest

from fleetgrad.coordinator.entries import OperatorPause
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.protocol.messages import PARITY_PART_INDEXES, OutcomeCode
from tests.agent.harness import HOUR, IntermittentController, World

ROUND_TRIP_SECONDS = 1200


@pytest.fixture
def controller():
    world = World()
    controller = IntermittentController(world, delay_seconds=600, get_unix_time=lambda: world.now)
    world.run_for(2 * HOUR)
    controller.is_online = False
    return controller


def wait_for_submission(controller, round_trip_count):
    submission_count = len(controller.transmitted)
    timeout_seconds = round_trip_count * ROUND_TRIP_SECONDS + 10
    controller.world.run_until(lambda: len(controller.transmitted) > submission_count, timeout_seconds, 10)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_first_gradient_follows_one_round_trip_although_parts_are_lost(controller, is_restarted):
    world, lost_datagrams = controller.world, []
    world.run_for(8 * HOUR)
    deliver_reply = controller.deliver_reply

    def drop_two_parts(addressee, datagram):
        if len(datagram) > 1100 and len(lost_datagrams) < 2:
            lost_datagrams.append(datagram)
        else:
            deliver_reply(addressee, datagram)

    controller.deliver_reply = drop_two_parts
    if is_restarted:
        controller.start_agent()
    controller.reconnect_link()
    wait_for_submission(controller, 1)
    assert len(lost_datagrams) == 2


def test_wrong_prediction_costs_only_another_round_trip(controller):
    world = controller.world
    world.commit_entry(OperatorPause("test"))
    world.run_for(HOUR)
    world.commit_entry(OperatorPause(""))
    world.run_for(6 * HOUR)
    controller.reconnect_link()
    wait_for_submission(controller, 2)


def test_predicted_version_that_was_rolled_back_is_never_installed(controller):
    world = controller.world
    world.run_for(4 * HOUR)
    world.commit_entry(create_rollback(world.archive, 100, "test"))
    rollback_version = world.version
    controller.installations.clear()
    controller.reconnect_link()
    world.run_for(1.5 * HOUR)
    assert any(r.fetch and r.fetch.first_part in PARITY_PART_INDEXES for _, r in controller.requests)
    assert min(controller.installations) >= rollback_version


def test_submissions_wait_at_the_gateway_and_stay_within_the_lag_limit(controller):
    lags = [
        version - 1 - controller.transmitted[key].base_version
        for key, code, version in controller.read_decisions()[-10:]
        if code == OutcomeCode.APPLIED
    ]
    assert len(lags) == 10 and 50 < max(lags) <= 60


def test_offline_agent_sends_nothing_and_keeps_its_requests_due(controller):
    controller.world.run_for(HOUR)
    assert controller.agent.poll(controller.get_clock_time(), is_online=False) == []
    assert controller.agent.poll(controller.get_clock_time())

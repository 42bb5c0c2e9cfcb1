"""A fetch that a silent replica does not answer goes to a second replica."""

import pytest

from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World


def measure_fetch_through_failure(controller):
    """Return the seconds from the next fetch to its policy, and the number of requests."""
    world, version = controller.world, controller.agent.policy.version
    world.dead_replicas.add(controller.agent._channel.link.replica_index)
    controller.requests.clear()
    world.run_until(lambda: controller.agent.policy.version > version, HOUR)
    seconds = (
        max(time for time, reply in controller.replies if getattr(reply, "part", None))
        - controller.requests[0][0]
    )
    world.run_for(20)
    assert controller.agent._channel.link.replica_index not in world.dead_replicas
    return seconds, len(controller.requests)


def create_follower(delay_seconds):
    controller = Controller(World(SMALL_SPEC), delay_seconds=delay_seconds, jitter=0)
    controller.has_gradients = False
    return controller


@pytest.mark.parametrize(("host", "expected"), [("address", (0.6, 2)), ("new address", (0.7, 3))])
def test_fast_link_leaves_a_silent_replica_within_a_second(host, expected):
    controller = create_follower(0.05)
    controller.world.run_for(HOUR)
    controller.get_source_host = lambda: host if controller.requests else "address"  # a poll renews a cookie
    assert measure_fetch_through_failure(controller) == pytest.approx(expected, abs=0.001)


def test_round_trips_measured_in_a_storm_do_not_delay_the_hedge():
    controller = create_follower(1.9)
    controller.world.run_until(lambda: controller.agent.policy, HOUR)
    controller.delay_seconds = 0.05
    controller.world.change_blocks(1)
    assert measure_fetch_through_failure(controller)[0] == pytest.approx(0.6, abs=0.001)


@pytest.mark.parametrize("delay_seconds", [0.05, 0.3, 2])
def test_healthy_cluster_gets_no_repeated_fetch(delay_seconds):
    controller = create_follower(delay_seconds)
    controller.world.run_for(HOUR)
    controller.requests.clear()
    controller.world.run_for(HOUR)
    base_versions = [request.fetch.base_version for _, request in controller.requests]
    assert len(base_versions) == len(set(base_versions)) > 5

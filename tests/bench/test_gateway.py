from types import SimpleNamespace

import pytest

from fleetgrad.bench.gateway import run_gateway_benchmark
from fleetgrad.bench.gateway_study.devices import BenchmarkDevice, CheckedFleet
from fleetgrad.coordinator.entries import Rollout
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.protocol.envelope import compute_agent_id
from tests.coordinator.harness import Coordinator


@pytest.fixture
def setting():
    coordinator = Coordinator()
    coordinator.commit_versions(5)
    versions = list(map(coordinator.archive.get_coefficients, range(6)))
    fleet = CheckedFleet(history := SimpleNamespace(state=coordinator.state, versions=versions))
    device = BenchmarkDevice(1, compute_agent_id("device-0"), coordinator.clients[0].keys)

    def attempt_operation(operation):
        attempt = fleet.seal_operation(operation)
        attempt.replies = coordinator.exchange(attempt.datagram, has_connection=True)
        return attempt

    return SimpleNamespace(**locals())


def test_right_replies_complete_their_operations(setting):
    fleet, device = setting.fleet, setting.device
    for operation in (
        fleet.create_poll(device),
        fleet.create_fetch(device, 3),
        fleet.create_submission(device),
    ):
        assert fleet.check_attempt(setting.attempt_operation(operation))


def test_wrong_permission_fails_the_benchmark(setting):
    setting.coordinator.commit(Rollout(bytes(16), 0.0))
    with pytest.raises(FleetgradError, match="wrong permission"):
        setting.fleet.check_attempt(setting.attempt_operation(setting.fleet.create_poll(setting.device)))


def test_update_that_does_not_produce_the_target_fails_the_benchmark(setting):
    setting.versions[2] = setting.versions[1]
    with pytest.raises(FleetgradError, match="does not produce version=5"):
        setting.fleet.check_attempt(setting.attempt_operation(setting.fleet.create_fetch(setting.device, 3)))


def test_served_replay_fails_the_benchmark(setting):
    attempt = setting.attempt_operation(setting.fleet.create_poll(setting.device, is_hostile=True))
    attempt.replies += setting.coordinator.exchange(attempt.datagram, gateway_index=1, has_connection=True)
    with pytest.raises(FleetgradError, match="served a replayed request"):
        setting.fleet.check_attempt(attempt)


def test_more_requests_than_the_rate_limits_allow_are_refused():
    with pytest.raises(InputError, match="requests=5000"):
        run_gateway_benchmark(requests=5000, online=100)


@pytest.mark.cluster
@pytest.mark.slow
def test_benchmark_counts_every_kind_of_request():
    result = run_gateway_benchmark(requests=2000, online=200)
    assert result["requests_per_core_second"] == result["request_count"] / result["cpu_seconds"]
    expected_names = {"served", "served_poll", "dropped_replayed", "refused_address_unvalidated"}
    assert result["request_counts"].keys() >= expected_names
    assert result["checked_reply_count"] > result["request_counts"]["served_poll"] > 1000

import math
from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.bench.load_study.gradients import Payloads
from fleetgrad.bench.scale import run_scale_benchmark
from fleetgrad.bench.scale_study.devices import FleetSettings, GeneratedFleet
from fleetgrad.bench.scale_study.measurements import SESSION_FIELDS, Measurements, summarize_stop
from fleetgrad.bench.scale_study.population import DeviceKeys, create_labels, format_device_name
from fleetgrad.bench.scale_study.timers import TimerWheel
from fleetgrad.config.scenario import create_scenario
from fleetgrad.coordinator.entries import Device, Enrolment, Revocation, Rollout
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import InputError
from fleetgrad.policy.quantizer import encode_gradient
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation.history.checker import check_history
from tests.coordinator.harness import SERVER_PRIVATE_KEY, SPEC, Coordinator

ONLINE_COUNT, ROUND_SECONDS, TICK_SECONDS = 100, 30.0, 0.25


class VirtualRun:
    """Generated devices against two in-memory gateways."""

    def __init__(self):
        self.coordinator = Coordinator(
            min_window_rounds=4, max_window_rounds=4, max_version_lag=60, max_adversary_fraction=0
        )
        keys, indexes = DeviceKeys(b"secret", derive_public_key(SERVER_PRIVATE_KEY)), range(3 * ONLINE_COUNT)
        self.coordinator.commit(
            Enrolment([Device(format_device_name(i), keys.derive_public_keys([i])) for i in indexes])
        )
        payloads = [encode_gradient(SPEC, np.ones(SPEC.block_size), np.random.default_rng(0))]
        settings = FleetSettings(keys, SPEC, Payloads(payloads, [payloads] * 2), 2, ROUND_SECONDS, 1.0, 0, 0)
        self.fleet = GeneratedFleet(settings, indexes, ONLINE_COUNT, True, self.transmit, TICK_SECONDS)
        self.now, self.rounds, self.datagrams, self.failed_indexes = 0.0, [], [], set()
        self.copy_counts = Counter()
        self.fleet.connect_next_group(0.0, 10.0)

    def transmit(self, device_index, replica_index, datagram):
        self.copy_counts[datagram] += 1
        if replica_index not in self.failed_indexes:
            self.datagrams.append((replica_index, datagram))

    def run_for(self, seconds):
        coordinator, end_time = self.coordinator, self.now + seconds
        while self.now < end_time:
            self.now += TICK_SECONDS
            if self.now % ROUND_SECONDS == 0:
                self.rounds.append(coordinator.close_round())
            coordinator.now = self.now
            for gateway in coordinator.gateways:
                gateway.round_close_time = (len(self.rounds) + 1) * ROUND_SECONDS
            self.fleet.timers.run_due_timers(self.now, 10**6)
            datagrams, self.datagrams = self.datagrams, []
            for replica_index, datagram in datagrams:
                for reply in coordinator.exchange(datagram, replica_index):
                    self.fleet.receive_datagram(reply, self.now)
        measurements, self.fleet.measurements = self.fleet.measurements, Measurements()
        return measurements


def test_devices_connect_fill_their_slots_and_learn_the_outcomes():
    run = VirtualRun()
    measurements = run.run_for(12 * ROUND_SECONDS + 20)
    assert len(measurements.connection_seconds) == ONLINE_COUNT
    assert measurements.count_wrong_replies() == 0
    assert set(run.copy_counts.values()) == {1, 2}
    row_count = sum(body.row_count for body in run.rounds if body.step)
    assert row_count > 0.6 * 3 * ONLINE_COUNT
    assert 0.8 * row_count < measurements.counts["outcome_applied"] <= row_count
    assert measurements.summarize_missed_slots(range(12))["missed_slot_share"] < 0.2


def test_stop_reaches_the_devices_while_a_replica_is_silent():
    run = VirtualRun()
    run.run_for(ROUND_SECONDS)
    run.failed_indexes.add(0)
    run.coordinator.commit(Rollout(bytes(16), 0.0))
    assert run.run_for(301).counts["timeout"] > 0
    sessions = np.reshape(run.fleet.end_sessions(run.now), (-1, len(SESSION_FIELDS)))
    summary = summarize_stop(sessions, ROUND_SECONDS)
    assert 70 < summary["stop_device_count"] <= 80
    assert summary["stop_share_within_300_seconds"] > 0.85


def test_storm_replaces_every_device_and_counts_only_the_served_ones():
    run = VirtualRun()
    run.run_for(ROUND_SECONDS)
    run.failed_indexes = {0, 1}
    run.fleet.end_sessions(run.now)
    run.fleet.connect_next_group(run.now, 0.0)
    assert not run.run_for(5).connection_seconds
    run.failed_indexes = set()
    connection_seconds = run.run_for(60).connection_seconds
    assert len(connection_seconds) == ONLINE_COUNT and min(connection_seconds) > 5


def test_fetch_that_is_served_without_a_part_is_a_wrong_reply():
    run = VirtualRun()
    run.run_for(8 * ROUND_SECONDS)
    run.coordinator.commit(create_rollback(run.coordinator.archive, 0, ""))
    run.coordinator.commit(Revocation(list(range(3 * ONLINE_COUNT))))
    counts = run.run_for(8 * ROUND_SECONDS).counts
    assert counts["unexpected_refusal"] > counts["revoked"]


def test_version_below_one_that_was_served_earlier_is_a_wrong_reply():
    run = VirtualRun()
    run.fleet._latest_version = 5
    assert run.run_for(20).count_wrong_replies() >= ONLINE_COUNT


def test_two_digests_of_one_version_are_a_wrong_reply():
    parts = [Measurements(policy_digests={(1, digest), (2, b"c")}) for digest in (b"a", b"b")]
    assert Measurements().add_measurements(parts).count_wrong_replies() == 1


def test_stop_shares_count_the_devices_that_were_acting_and_stayed_online():
    sessions = [
        (0, 2000, 2, 1100),
        (0, 2000, 200, 1400),  # late, but within its round trip
        (0, 2000, 2, math.inf),
        (0, 1350, 200, math.inf),  # left before the second deadline
        (0, 1200, 2, math.inf),  # left before the first one
        (0, 2000, 2, 10),  # in the control group
        (1001, 2000, 2, 1003),
    ]
    assert summarize_stop(np.array(sessions), 1000.0) == {
        "stop_device_count": 4,
        "stop_p95_seconds": None,
        "stop_share_within_300_seconds": 1 / 4,
        "stop_share_within_300_seconds_and_round_trip": 2 / 3,
    }


@given(st.lists(st.floats(0.01, 20)))
def test_each_timer_runs_once_and_within_one_tick_after_its_time(times):
    wheel, calls = TimerWheel(0.5), []
    for time in times:
        wheel.add_timer(time, lambda *call: calls.append(call), time)
    for now in np.arange(0, 21, 0.5):
        assert wheel.run_due_timers(now, len(times) + 1) == 0
    assert sorted(time for time, _ in calls) == sorted(times)
    assert all(time <= now <= time + 0.5 for time, now in calls)


def test_regions_halve_in_size():
    counts = Counter(create_labels(index)["region"] for index in range(1024))
    assert (counts["r1"], counts["r2"], counts["r11"]) == (512, 256, 1)


@pytest.mark.parametrize(
    "options",
    [
        {"enrolled": 199, "online": 100},
        {"shard_count": 2},
        {"shard_index": 1},
        {"steady_seconds": -1},
        {"agents": 0},
        {"processes": 0},
    ],
)
def test_invalid_options_are_refused(options):
    with pytest.raises(InputError, match=next(iter(options))):
        run_scale_benchmark(**options)


@pytest.mark.cluster
def test_shard_drives_a_running_cluster_and_keeps_a_checkable_history(tmp_path):
    settings = {"fleet.online_count": 100, "coordinator.time_scale": 30, "policy.hidden_sizes": [32]}
    with LocalCluster(directory := tmp_path / "cluster", create_scenario(settings).job) as cluster:
        options = {"enrolled": 400, "online": 200, "directory": directory, "shard_count": 2, "agents": 40}
        assert run_scale_benchmark(**options, enrol_only=True)["enrolments_per_second"] > 0
        assert run_scale_benchmark(**options, enrol_only=True)["enrolments_per_second"] is None
        seconds = {"ramp_seconds": 10, "steady_seconds": 120, "failure_seconds": 0, "storm_seconds": 30}
        result = run_scale_benchmark(**options, **seconds, shard_index=1, history=tmp_path / "history")
        assert result["counts"]["download"] > 0 and result["storm_agent_count"] == 100
        assert AdminClient(directory).get_device(format_device_name(399)).labels == create_labels(399)
        archive_paths = [config.archive_path for config in cluster.configs.values()]
    assert check_history([tmp_path / "history"], archive_paths).violation_count == 0

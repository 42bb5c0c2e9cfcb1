"""A request that is answered after a newer one hides no device, and a restarted counter adds none forever."""

import itertools
import math

import pytest

from fleetgrad.coordinator.entries import Enrolment, Revocation
from fleetgrad.protocol.messages import (
    LEASE_SECONDS,
    NO_SETTINGS_DIGEST,
    DeviceActivity,
    DeviceFault,
    DeviceReport,
    Fetch,
)
from fleetgrad.server.admin.documents import DeviceRecord
from fleetgrad.server.admin.monitoring.rollout_summary import classify_device, summarize_rollout
from fleetgrad.server.gateway.peer_api import (
    MAX_REQUEST_DELAY_SECONDS,
    REPORT_RECORD,
    convert_records,
)
from tests.coordinator.harness import Client
from tests.server.test_missing_reports import Replica
from tests.server.test_monitoring_counts import commit_rollback

EXPECTED_COUNTS = {"stop": (1, 0), "revoke": (1, 0), "rollback": (0, 1)}
FAULTY_REPORT = {
    "activity": DeviceActivity.FAULTY,
    "fault": DeviceFault.STUCK_SENSOR,
    "settings_digest": NO_SETTINGS_DIGEST,
}


@pytest.fixture
def replica(tmp_path, monkeypatch):
    replica = Replica(tmp_path, monkeypatch, agent_count=1)
    replica.set_rollout(1.0)
    return replica


def answer_fetch(replica, counter, delay_seconds=1, activity=DeviceActivity.OFF, **fields):
    replica.coordinator.now += delay_seconds
    client = replica.coordinator.clients[0]
    client.counter = counter - 1
    client.request(fetch=Fetch(0), report=DeviceReport(activity, (0, 6, 0)), **fields)


def commit_command(replica, command):
    if command == "stop":
        replica.set_rollout(0.0)
    elif command == "revoke":
        replica.coordinator.commit(Revocation([1]))
    else:
        commit_rollback(replica.coordinator)


def restart_worker(replica):
    replica.worker.save_reports()
    replica.start_worker()


def answer_at_new_worker(replica, counter, delay_seconds=1, is_release_0_6_0=False, **fields):
    """Return the arguments of `add_records` for a worker that answered only this fetch."""
    original = replica.worker, replica.coordinator.gateways[0]
    replica.coordinator.now += delay_seconds
    replica.start_worker()
    answer_fetch(replica, counter, 0, **fields)
    data = replica.worker.create_batch(0, math.inf, "")
    if is_release_0_6_0:
        data = convert_records(replica.worker.list_records(math.inf), REPORT_RECORD).tobytes()
    replica.worker, replica.coordinator.gateways[0] = original
    return data, replica.coordinator.now


@pytest.mark.parametrize("command", EXPECTED_COUNTS)
@pytest.mark.parametrize("event", [Replica.count_devices, restart_worker, None])
def test_delayed_fetches_at_one_worker_hide_no_device(replica, command, event):
    answer_fetch(replica, 10)
    if event:
        event(replica)
    commit_command(replica, command)
    for counter in (8, 7, 9):
        answer_fetch(replica, counter)
    if event:
        event(replica)
    assert replica.count_devices() == EXPECTED_COUNTS[command]
    answer_fetch(replica, 11)
    assert replica.count_devices() == (0, 0)


@pytest.mark.parametrize("command", EXPECTED_COUNTS)
@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_delayed_fetch_after_a_counter_restart_hides_no_device_in_any_order(replica, command, order):
    replica.set_rollout(0.0)
    batches = [answer_at_new_worker(replica, 500)]
    replica.set_rollout(1.0)
    batches.append(answer_at_new_worker(replica, 2, MAX_REQUEST_DELAY_SECONDS - 10))
    commit_command(replica, command)
    batches.append(answer_at_new_worker(replica, 1, 600))
    for index in order * 2:
        replica.reports.add_records(*batches[index])
    assert replica.count_devices() == EXPECTED_COUNTS[command]
    for batch in (answer_at_new_worker(replica, 3), *batches):
        replica.reports.add_records(*batch)
    assert replica.count_devices() == (0, 0)


@pytest.mark.parametrize("source", ["file", "peer"])
@pytest.mark.parametrize("delayed_counter", [1, 2])
def test_restarted_collector_counts_a_device_with_a_delayed_fetch(replica, source, delayed_counter):
    replica.reports.add_records(*answer_at_new_worker(replica, 2))
    replica.set_rollout(0.0)
    replica.reports.add_records(*answer_at_new_worker(replica, delayed_counter, 600))
    batch = replica.reports.encode_records(30)
    if source == "file":
        replica.reports.save_rows()
    replica.start_collector()
    if source == "peer":
        replica.reports.add_records(batch, replica.coordinator.now)
    assert replica.count_devices() == (1, 0)
    replica.coordinator.now += LEASE_SECONDS
    assert replica.count_devices() == (0, 0)


@pytest.mark.parametrize("command", EXPECTED_COUNTS)
def test_counts_return_to_zero_after_a_counter_restart(replica, command):
    batch = answer_at_new_worker(replica, 500)
    commit_command(replica, command)
    for counter in range(1, 6):
        answer_fetch(replica, counter, MAX_REQUEST_DELAY_SECONDS / 5 + 1)
        replica.reports.add_records(*batch)
        assert replica.count_devices() == (EXPECTED_COUNTS[command] if counter < 5 else (0, 0))


@pytest.mark.parametrize("activity", [DeviceActivity.OFF, DeviceActivity.FAULTY])
def test_report_with_a_restarted_counter_applies_at_once(replica, activity):
    replica.set_rollout(0.0)
    replica.reports.add_records(*answer_at_new_worker(replica, 500))
    replica.set_rollout(1.0)
    answer_fetch(replica, 1, activity=activity)
    replica.set_rollout(0.0)
    summary = replica.summarize_devices()
    assert (summary.unstopped_count, summary.activity_counts) == (1, {activity.name.lower(): 1})


def test_first_fetch_with_a_new_key_stops_the_device(replica):
    answer_fetch(replica, 500)
    replica.set_rollout(0.0)
    assert replica.count_devices() == (1, 0)
    client = replica.coordinator.clients[0] = Client(replica.coordinator, "device-0", "new")
    replica.coordinator.commit(Enrolment([client.device]))
    answer_fetch(replica, 1)
    assert replica.count_devices() == (0, 0)


@pytest.mark.parametrize("command", EXPECTED_COUNTS)
@pytest.mark.parametrize("is_release_0_6_0", [(False, True), (True, False), (True, True)])
def test_delayed_fetch_during_an_upgrade_hides_no_device(replica, command, is_release_0_6_0):
    replica.is_silent = True  # as for a worker of release 0.6.0
    replica.reports.add_records(*answer_at_new_worker(replica, 2, 1, is_release_0_6_0[0]))
    replica.coordinator.now += 5
    commit_command(replica, command)
    replica.reports.add_records(*answer_at_new_worker(replica, 1, 600, is_release_0_6_0[1]))
    assert replica.count_devices() == EXPECTED_COUNTS[command]
    batch = answer_at_new_worker(replica, 3, MAX_REQUEST_DELAY_SECONDS, is_release_0_6_0[1])
    replica.reports.add_records(*batch)
    assert replica.count_devices() == (0, 0)


@pytest.mark.parametrize("command", EXPECTED_COUNTS)
@pytest.mark.parametrize("is_paused", [False, True])
def test_lower_counter_after_hours_is_a_delayed_fetch_only_at_a_paused_worker(replica, command, is_paused):
    replica.reports.add_records(*answer_at_new_worker(replica, 2))
    commit_command(replica, command)
    for _ in range(120):
        replica.coordinator.now += 60
        if not is_paused:
            replica.worker.record_confirmation(replica.coordinator.state.head_index)
    answer_fetch(replica, 1)
    assert replica.count_devices() == (EXPECTED_COUNTS[command] if is_paused else (0, 0))
    answer_fetch(replica, 2, 300)
    assert replica.count_devices() == (0, 0)


@pytest.mark.parametrize("activity", [DeviceActivity.LATEST_VERSION, DeviceActivity.FAULTY])
@pytest.mark.parametrize("event", ["counter_restart", "upgrade", "fetch_after_upgrade"])
def test_device_that_fetched_the_rollback_has_its_reported_activity(replica, event, activity):
    answer_fetch(replica, 500)
    commit_command(replica, "rollback")
    if event == "counter_restart":
        restart_worker(replica)
        answer_fetch(replica, 1, activity=activity)
    else:
        replica.reports.add_records(*answer_at_new_worker(replica, 501, 5, True, activity=activity))
    if event == "fetch_after_upgrade":
        answer_fetch(replica, 502, activity=activity)
    summary, expected_counts = replica.summarize_devices(), {activity.name.lower(): 1}
    assert summary.activity_counts == summary.online_activity_counts == expected_counts
    assert summary.rolled_back_count == 1
    bounds = replica.history.update_bounds(replica.coordinator.archive, [], replica.coordinator.now)
    (device,) = replica.reports.add_reports([DeviceRecord("device-0", 1, False, {}, "")], 1, bounds)
    rollout = replica.coordinator.state.rollout
    assert summarize_rollout(rollout, {classify_device(rollout, device): 1}) == summary


@pytest.mark.parametrize("is_same_worker", [False, True])
def test_delayed_request_replaces_no_newer_fault(replica, is_same_worker):
    answer_fetch(replica, 2, **FAULTY_REPORT)
    expected_faults = {1: ("stuck_sensor", pytest.approx(replica.coordinator.now, abs=0.01))}
    if is_same_worker:
        answer_fetch(replica, 1, 9, DeviceActivity.LATEST_VERSION)
    else:
        replica.reports.add_records(*answer_at_new_worker(replica, 1, 9))
    assert replica.summarize_devices().activity_counts == {"faulty": 1}
    assert (replica.reports.list_faults(), replica.reports.list_faults(5)) == (expected_faults, {})
    answer_fetch(replica, 3)
    assert (replica.summarize_devices().activity_counts, replica.reports.list_faults()) == ({"off": 1}, {})


@pytest.mark.parametrize(
    ("counter", "delay_seconds", "is_release_0_6_0"),
    [
        (500, 1, (False, False)),
        (1, MAX_REQUEST_DELAY_SECONDS + 1, (False, False)),
        (501, 1, (True, False)),
        (501, 1, (False, True)),
    ],
)
def test_fetch_that_is_not_known_as_older_clears_a_fault(replica, counter, delay_seconds, is_release_0_6_0):
    replica.reports.add_records(*answer_at_new_worker(replica, 500, 1, is_release_0_6_0[0], **FAULTY_REPORT))
    replica.set_rollout(1.0)
    replica.reports.add_records(*answer_at_new_worker(replica, counter, delay_seconds, is_release_0_6_0[1]))
    assert (replica.summarize_devices().activity_counts, replica.reports.list_faults()) == ({"off": 1}, {})

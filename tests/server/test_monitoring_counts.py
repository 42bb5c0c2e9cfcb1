"""The device and submission counts behind the dashboard and the metrics."""

import time

import pytest

from fleetgrad.coordinator.entries import Enrolment, Revocation, Rollback, Rollout, Step
from fleetgrad.protocol.messages import (
    LEASE_SECONDS,
    DeviceActivity,
    DeviceReport,
    Fetch,
    OutcomeCode,
    RefusalReason,
)
from fleetgrad.server.admin.monitoring.device_reports import DeviceReports
from fleetgrad.server.admin.monitoring.lease_bounds import PermissionHistory
from fleetgrad.server.admin.monitoring.metrics import OUTCOMES
from fleetgrad.server.admin.monitoring.rollout_summary import RolloutCensus
from fleetgrad.server.admin.monitoring.round_statistics import RoundStatistics
from fleetgrad.server.admin.queries.log_queries import format_outcome
from fleetgrad.server.gateway.peer_api import ReportBatch, list_reports
from fleetgrad.storage.cluster_id import RESTORE_REASON
from tests.coordinator.harness import Client, Coordinator


def commit_rollback(coordinator, is_restore=False):
    """Commit the current weights as a new version."""
    state = coordinator.state
    version = int(coordinator.now * 1000) if is_restore else state.version + 1
    step = Step(version=version, update=b"", policy_digest=state.policy_digest, optimizer_state=b"")
    coordinator.commit(Rollback(state.version, step, RESTORE_REASON if is_restore else "", omits_update=True))


class ReportingFleet:
    """Two devices in the rollout, whose last fetch stated `activity`, `age_seconds` ago."""

    def __init__(self, directory, activity=DeviceActivity.LATEST_VERSION, age_seconds=60):
        self.coordinator = Coordinator(agent_count=2)
        self.reports = DeviceReports(directory / "reports", [], None)
        self.set_rollout(1.0)
        for client in self.coordinator.clients:
            client.request(fetch=Fetch(0), report=DeviceReport(activity, (0, 6, 0)))
        self.collect_reports(0, age_seconds)

    def set_rollout(self, fraction):
        rollout = self.coordinator.state.rollout
        self.coordinator.commit(Rollout(rollout.key if rollout else bytes(16), fraction))

    def collect_reports(self, gateway_index, age_seconds=0):
        sessions = list(self.coordinator.gateways[gateway_index].list_sessions())
        records = list_reports(sessions, max(session.report_time for session in sessions), 1.0, 1000.0)
        self.reports.add_records(ReportBatch("", records.tobytes()), time.time() - age_seconds)

    def summarize_devices(self):
        archive = self.coordinator.archive
        return RolloutCensus(self.reports).update_summary(
            archive, PermissionHistory().update_bounds(archive, [], time.time())
        )


@pytest.mark.parametrize("sends_fetch", [False, True])
def test_revoked_device_is_unstopped_until_a_gateway_tells_it(tmp_path, sends_fetch):
    fleet = ReportingFleet(tmp_path)
    fleet.coordinator.commit(Revocation([1, 2]))
    summary = fleet.summarize_devices()
    assert (summary.device_count, summary.unstopped_count) == (0, 2)
    client = fleet.coordinator.clients[0]
    if sends_fetch:
        client.request(1, fetch=Fetch(0), report=DeviceReport(DeviceActivity.LATEST_VERSION, (0, 6, 0)))
    else:
        assert client.submit(client.create_submission(), 1).code == OutcomeCode.REVOKED
    fleet.collect_reports(1)
    summary = fleet.summarize_devices()
    assert (summary.unstopped_count, summary.activity_counts) == (1, {"latest_version": 1})


def test_revoked_device_is_stopped_after_its_lease(tmp_path):
    fleet = ReportingFleet(tmp_path, age_seconds=LEASE_SECONDS + 1)
    fleet.coordinator.commit(Revocation([1, 2]))
    summary = fleet.summarize_devices()
    assert (summary.unstopped_count, summary.activity_counts) == (0, {})


@pytest.mark.parametrize("activity", DeviceActivity)
def test_offline_device_that_holds_a_permission_is_unstopped(tmp_path, activity):
    fleet = ReportingFleet(tmp_path, activity)
    fleet.set_rollout(0.0)
    assert fleet.summarize_devices().unstopped_count == 2
    report = DeviceReport(DeviceActivity.OFF, (0, 6, 0))
    fleet.coordinator.clients[0].request(1, fetch=Fetch(0), report=report)
    fleet.collect_reports(1)
    assert fleet.summarize_devices().unstopped_count == 1


def test_device_without_a_fetch_since_the_rollback_is_not_on_the_latest_version(tmp_path):
    fleet = ReportingFleet(tmp_path, age_seconds=600)
    commit_rollback(fleet.coordinator)
    report = DeviceReport(DeviceActivity.LATEST_VERSION, (0, 6, 0))
    fleet.coordinator.clients[0].request(1, fetch=Fetch(0), report=report)
    fleet.collect_reports(1)
    summary = fleet.summarize_devices()
    assert summary.activity_counts == {"latest_version": 1, "older_version": 1}
    assert (summary.rolled_back_count, summary.online_activity_counts) == (1, {"latest_version": 1})


def restore_fleet(directory, age_seconds):
    fleet = ReportingFleet(directory)
    fleet.reports = DeviceReports(directory / "restored", [], None)
    fleet.coordinator.now = time.time() - age_seconds
    commit_rollback(fleet.coordinator, is_restore=True)
    fleet.set_rollout(0.0)
    return fleet


@pytest.mark.parametrize(
    ("age_seconds", "is_revoked", "expected_count"),
    [
        (LEASE_SECONDS - 60, False, 1),
        (LEASE_SECONDS - 60, True, 1),
        (LEASE_SECONDS + 1, False, 1),
        (LEASE_SECONDS + 1, True, 0),
    ],
)
def test_device_is_unstopped_after_a_restore_until_it_fetches(
    tmp_path, age_seconds, is_revoked, expected_count
):
    fleet = restore_fleet(tmp_path, age_seconds)
    if is_revoked:
        fleet.coordinator.commit(Revocation([2]))
    fleet.coordinator.clients[0].request(
        1, fetch=Fetch(0), report=DeviceReport(DeviceActivity.OFF, (0, 6, 0))
    )
    fleet.collect_reports(1)
    summary = fleet.summarize_devices()
    assert summary.unstopped_count == summary.rolled_back_count == expected_count


def test_device_that_is_enrolled_long_after_a_restore_is_not_unstopped(tmp_path):
    fleet = restore_fleet(tmp_path, 2 * LEASE_SECONDS)
    coordinator = fleet.coordinator
    coordinator.now = time.time()
    coordinator.commit(Enrolment([Client(coordinator, "new").device]))
    summary = fleet.summarize_devices()
    assert (summary.device_count, summary.unstopped_count) == (3, 2)


def test_metrics_have_every_outcome_that_a_round_can_commit():
    gateway_codes = {OutcomeCode.CONFLICT, OutcomeCode.REVOKED}
    codes = {code for code in OutcomeCode if code.is_terminal} - gateway_codes
    assert set(OUTCOMES) == {"quarantined", *map(format_outcome, codes)}


def test_restarted_process_does_not_count_earlier_rounds_again():
    coordinator = Coordinator()
    coordinator.commit_versions(2)
    statistics = RoundStatistics(coordinator.state.round_index)
    coordinator.commit_versions(1)
    snapshot = statistics.update_snapshot(coordinator.archive)
    assert (len(snapshot.rounds), snapshot.outcome_totals) == (3, snapshot.rounds[-1].outcome_counts)


@pytest.mark.parametrize("reason", [RefusalReason.ADDRESS_UNVALIDATED, RefusalReason.CATCHING_UP])
def test_refused_fetch_delivers_neither_a_stop_nor_a_rollback(tmp_path, reason):
    fleet = ReportingFleet(tmp_path, DeviceActivity.OFF, age_seconds=600)
    coordinator, fields = fleet.coordinator, {"report": DeviceReport(DeviceActivity.OFF, (0, 6, 0))}
    coordinator.commit_versions(40)
    commit_rollback(coordinator)
    fleet.set_rollout(0.0)
    client, other_client = coordinator.clients
    other_client.request(1, fetch=Fetch(0), **fields)
    version = 42 * (reason == RefusalReason.CATCHING_UP)
    datagram = client.seal(client.encode(fetch=Fetch(0), highest_version_seen=version, **fields))
    assert client.open(coordinator.exchange(datagram, 1))[0].reason == reason
    fleet.collect_reports(1)
    summary = fleet.summarize_devices()
    assert summary.unstopped_count == summary.rolled_back_count == 1

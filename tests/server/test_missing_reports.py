"""Devices that may act are counted although workers restart or are silent, and clocks differ."""

import asyncio
import math
import time
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlsplit

import numpy as np
import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import Enrolment, LabelShare, Revocation, Rollout
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.rollout import may_device_act
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity, DeviceReport, Fetch
from fleetgrad.server.admin.monitoring import device_reports
from fleetgrad.server.admin.monitoring.device_reports import DeviceReports
from fleetgrad.server.admin.monitoring.lease_bounds import PermissionHistory
from fleetgrad.server.admin.monitoring.rollout_summary import RolloutCensus
from fleetgrad.server.gateway import worker_reports
from fleetgrad.server.gateway.peer_api import REPORT_RECORD, convert_records, list_reports
from fleetgrad.server.gateway.worker_reports import WorkerReports
from tests.coordinator.harness import SERVER_PRIVATE_KEY, Client, Coordinator
from tests.server.test_monitoring_counts import commit_rollback


class Replica:
    """One worker and one collector, which have already exchanged reports. Every share is 0."""

    def __init__(self, directory, monkeypatch, agent_count=3):
        self.directory, self.coordinator = directory, Coordinator(agent_count=0)
        self.coordinator.now, self.offset_seconds, self.is_silent = time.time(), 0, False
        clock = SimpleNamespace(
            time=lambda: self.coordinator.now + self.offset_seconds, monotonic=lambda: self.coordinator.now
        )
        monkeypatch.setattr(device_reports, "time", clock)
        self.peer_urls = []
        self.worker_offset_seconds = 0
        worker_clock = SimpleNamespace(
            time=lambda: self.coordinator.now + self.worker_offset_seconds, monotonic=clock.monotonic
        )
        monkeypatch.setattr(worker_reports, "time", worker_clock)
        self.set_rollout(0.0)
        self.coordinator.clients = [Client(self.coordinator, f"device-{i}") for i in range(agent_count)]
        self.coordinator.commit(Enrolment([client.device for client in self.coordinator.clients]))
        self.start_worker()
        self.start_collector()
        self.count_devices()

    def start_worker(self, cluster_id=""):
        coordinator = self.coordinator
        gateway = coordinator.gateways[0] = Gateway(coordinator.archive, SERVER_PRIVATE_KEY)
        self.worker = WorkerReports(
            self.directory / "worker",
            cluster_id,
            lambda max_age_seconds: list_reports(
                gateway.list_sessions(), coordinator.now, 1, max_age_seconds
            ),
        )
        self.worker.record_confirmation(coordinator.state.head_index)

    def start_collector(self):
        self.reports = DeviceReports(self.directory / "reports", ["worker"], self.fetch_batch, self.peer_urls)
        self.history = PermissionHistory()

    async def fetch_batch(self, url):
        if url.startswith("peer"):  # a collector with a correct clock and no reports
            offset_seconds, self.offset_seconds = self.offset_seconds, 0
            batch = DeviceReports(self.directory / "peer", [], None).encode_records(math.inf)
            self.offset_seconds = offset_seconds
            return batch
        query = dict(parse_qsl(urlsplit(url).query, keep_blank_values=True))
        arguments = self.coordinator.state.head_index, float(query["max_age_seconds"]), query["instance_id"]
        if self.is_silent:
            return None
        self.worker.record_clock(float(query["unix_time"]))
        return self.worker.create_batch(*arguments)

    def set_rollout(self, fraction, *label_shares):
        self.coordinator.commit(Rollout(bytes(16), fraction, label_shares))

    def fetch_policy(self, index, activity=DeviceActivity.OFF):
        self.coordinator.now += 1
        self.coordinator.clients[index].request(fetch=Fetch(0), report=DeviceReport(activity, (0, 6, 0)))

    def summarize_devices(self):
        asyncio.run(self.reports.collect_reports())
        gaps, unix_time = self.reports.list_gaps(), self.reports.get_earliest_time()
        bounds = self.history.update_bounds(self.coordinator.archive, gaps, unix_time)
        return RolloutCensus(self.reports).update_summary(self.coordinator.archive, bounds)

    def count_devices(self):
        summary = self.summarize_devices()
        return summary.unstopped_count, summary.rolled_back_count


@pytest.fixture
def replica(tmp_path, monkeypatch):
    return Replica(tmp_path, monkeypatch)


@pytest.mark.parametrize(
    "offsets", [(0, 0), (3600, 0), (3600, 3600), (-3600, -3600), (-2 * LEASE_SECONDS, 0)]
)
def test_clock_does_not_order_a_fetch_and_a_rollback(replica, offsets):
    replica.set_rollout(1.0)
    replica.offset_seconds = offsets[0]
    replica.fetch_policy(0, DeviceActivity.LATEST_VERSION)
    replica.count_devices()
    replica.coordinator.now += 30
    replica.count_devices()
    replica.offset_seconds = offsets[1]
    commit_rollback(replica.coordinator)
    replica.fetch_policy(1, DeviceActivity.LATEST_VERSION)
    summary = replica.summarize_devices()
    assert summary.rolled_back_count == 1
    assert summary.activity_counts == {"older_version": 1, "latest_version": 1, "unknown": 1}


def test_report_of_an_earlier_entry_replaces_no_later_one(replica):
    replica.fetch_policy(0)
    earlier_batch = replica.worker.create_batch(0, 60, "")
    replica.set_rollout(1.0)
    replica.fetch_policy(0)
    replica.set_rollout(0.0)
    replica.count_devices()
    replica.coordinator.now += 30
    replica.count_devices()
    replica.reports.add_records(earlier_batch, replica.coordinator.now)
    assert replica.count_devices() == (1, 0)


def test_shutdowns_lose_no_report_and_add_no_device(replica):
    replica.reports.save_rows()
    replica.set_rollout(1.0)
    for index in range(2):
        replica.fetch_policy(index)
        replica.worker.save_reports()
        replica.start_worker()
    replica.start_collector()
    replica.set_rollout(0.0)
    assert replica.count_devices() == (2, 0)


@pytest.mark.parametrize("step_hours", [2, 95, 100])
@pytest.mark.parametrize("is_correction", [True, False])
def test_clock_step_across_a_shutdown_does_not_shorten_a_lease(replica, step_hours, is_correction):
    replica.worker_offset_seconds = -3600 * step_hours * is_correction
    replica.start_worker()
    replica.count_devices()
    replica.set_rollout(1.0)
    replica.fetch_policy(0)
    replica.worker.save_reports()
    replica.worker_offset_seconds += 3600 * step_hours
    replica.coordinator.now += 600
    replica.start_worker()
    commit_rollback(replica.coordinator)
    replica.set_rollout(0.0)
    assert replica.count_devices() == (1, 1)
    replica.coordinator.now += LEASE_SECONDS - 660
    assert replica.count_devices() == (1, 1)
    replica.coordinator.now += 120
    assert replica.count_devices() == (0, 0)


def assert_lease_ends_after(replica, remaining_seconds, device_count):
    commit_rollback(replica.coordinator)
    replica.set_rollout(0.0)
    assert replica.count_devices() == (device_count, device_count)
    replica.coordinator.now += remaining_seconds - 60
    assert replica.count_devices() == (device_count, device_count)
    replica.coordinator.now += 120
    assert replica.count_devices() == (0, 0)


@pytest.mark.parametrize("offset_hours", [(0, 0), (2, 0), (100, 0), (100, 100, 0), (50, 100, 0)])
def test_uncollected_runs_with_a_clock_ahead_do_not_shorten_a_lease(replica, offset_hours):
    replica.set_rollout(1.0)
    replica.fetch_policy(0)
    for hours in offset_hours:
        replica.worker.save_reports()
        replica.coordinator.now += 600
        replica.worker_offset_seconds = 3600 * hours
        replica.start_worker()
    assert_lease_ends_after(replica, LEASE_SECONDS - 600 * len(offset_hours), 1)


@pytest.mark.parametrize("is_crash", [False, True])
def test_collector_whose_clock_is_ahead_expires_leases_by_the_clock_of_a_peer(replica, is_crash):
    replica.set_rollout(1.0)
    replica.fetch_policy(0)
    replica.reports.save_rows()
    if not is_crash:
        replica.worker.save_reports()
    replica.offset_seconds = replica.worker_offset_seconds = 3600 * 100
    replica.peer_urls = ["peer"]
    replica.start_worker()
    replica.start_collector()
    assert_lease_ends_after(replica, LEASE_SECONDS, 3 if is_crash else 1)


def test_collector_whose_clock_is_behind_its_peers_hides_no_device(replica):
    replica.offset_seconds = replica.worker_offset_seconds = -3600 * 100
    replica.peer_urls = ["peer-1", "peer-2"]
    replica.reports.save_rows()
    replica.start_collector()
    replica.set_rollout(1.0)
    replica.fetch_policy(0)
    assert_lease_ends_after(replica, LEASE_SECONDS, 1)


def count_mixed_firmware_after_a_lease(replica, fault=None, is_revoked=False):
    """Device 0 runs 0.4.0, which has no lease and sends no report. Device 1 runs 0.6.0."""
    coordinator = replica.coordinator
    replica.set_rollout(1.0)
    coordinator.clients[0].request(fetch=Fetch(0))
    replica.fetch_policy(1)
    if fault == "restore":
        replica.count_devices()
        commit_rollback(coordinator, is_restore=True)
        replica.start_collector()
    if fault:
        replica.start_worker()
    replica.set_rollout(0.0)
    if is_revoked:
        coordinator.commit(Revocation([1, 2, 3]))
    replica.count_devices()
    coordinator.now += LEASE_SECONDS + 60
    return replica.count_devices()[0]


@pytest.mark.parametrize("is_revoked", [False, True])
def test_only_firmware_without_a_lease_is_unstopped_after_a_lease(replica, is_revoked):
    assert count_mixed_firmware_after_a_lease(replica, is_revoked=is_revoked) == 1


@pytest.mark.parametrize("fault", ["crash", "silence", "old_disk", "empty_disk", "truncated_file"])
def test_permitted_devices_count_after_a_loss_until_they_fetch_or_a_lease_ends(replica, fault):
    path = replica.directory / "worker"
    replica.worker.save_reports()
    saved_data = path.read_bytes()
    replica.start_worker()
    replica.count_devices()
    replica.set_rollout(1.0)
    replica.fetch_policy(0)
    commit_rollback(replica.coordinator)
    replica.set_rollout(0.0)
    if fault == "silence":
        replica.is_silent = True
        assert replica.count_devices() == (3, 3)
        replica.is_silent = False
        assert replica.count_devices() == (1, 1)
        return
    if fault in ("old_disk", "truncated_file"):
        path.write_bytes(saved_data if fault == "old_disk" else saved_data[:-1])
    if fault == "empty_disk":
        replica.start_collector()
    replica.start_worker()
    assert replica.count_devices() == (3, 3)
    replica.reports.save_rows()
    replica.start_collector()
    replica.fetch_policy(1)
    replica.coordinator.now += LEASE_SECONDS - 60
    assert replica.count_devices() == (2, 2)
    replica.coordinator.now += 120
    assert replica.count_devices() == (0, 0)


def test_crash_adds_no_device_whose_permission_lies_outside_the_gap(replica):
    replica.set_rollout(1.0)
    replica.set_rollout(0.0)
    replica.count_devices()
    replica.start_worker()
    replica.set_rollout(1.0)
    replica.set_rollout(0.0)
    assert replica.count_devices() == (0, 0)


def test_crash_after_a_rollback_adds_no_rolled_back_device(replica):
    replica.set_rollout(1.0)
    commit_rollback(replica.coordinator)
    replica.count_devices()
    replica.start_worker()
    replica.set_rollout(0.0)
    assert replica.count_devices() == (3, 0)


def test_gap_counts_the_devices_that_shares_and_labels_permitted(tmp_path, monkeypatch):
    replica = Replica(tmp_path, monkeypatch, agent_count=40)
    coordinator, devices = replica.coordinator, [client.device for client in replica.coordinator.clients]
    coordinator.commit(Revocation([1, 2]))
    coordinator.commit(Enrolment([replace(device, labels={"site": "a"}) for device in devices[2:10]]))
    replica.set_rollout(0.5, LabelShare({"site": "a"}, 1.0), LabelShare({"site": "b"}, 0.0))
    rollout = coordinator.state.rollout
    coordinator.commit(Enrolment([replace(device, labels={"site": "b"}) for device in devices[2:6]]))
    coordinator.commit(Revocation([7]))
    replica.set_rollout(0.0)
    replica.start_worker()
    random_count = sum(may_device_act(rollout, compute_agent_id(device.name), {}) for device in devices[10:])
    assert 0 < random_count < 30
    assert replica.count_devices() == (8 + random_count, 0)


def test_new_key_does_not_discard_an_uncollected_report(replica):
    replica.set_rollout(1.0)
    replica.fetch_policy(0)
    replica.coordinator.commit(Enrolment([Client(replica.coordinator, "device-0", "new").device]))
    replica.set_rollout(0.0)
    assert replica.count_devices() == (1, 0)


def test_reports_of_another_cluster_are_ignored(replica):
    replica.start_worker("other")
    replica.fetch_policy(0, DeviceActivity.REFUSING)
    assert replica.summarize_devices().activity_counts == {"unknown": 3}
    replica.worker.save_reports()
    replica.start_worker()
    assert replica.summarize_devices().activity_counts == {"unknown": 3}


def test_release_0_6_0_gets_records_without_the_permission(replica):
    replica.set_rollout(1.0)
    replica.fetch_policy(0, DeviceActivity.REFUSING)
    data = convert_records(replica.worker.list_records(60), REPORT_RECORD).tobytes()
    assert np.frombuffer(data, "<u4,<f8,<u4,u1,u1").tolist() == [(1, 0, 0x600, DeviceActivity.REFUSING, 0)]

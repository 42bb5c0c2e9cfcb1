"""The correction of a replica's clock hides no device that may act, and adds devices for at most a lease."""

import asyncio
import math
from urllib.parse import parse_qsl, urlsplit

import numpy as np
import pytest

from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity
from fleetgrad.server.admin.monitoring.device_reports import DeviceReports
from fleetgrad.server.admin.monitoring.rollout_summary import RolloutCensus
from fleetgrad.server.gateway.peer_api import REPORT_RECORD
from tests.server.test_missing_reports import Replica, assert_lease_ends_after
from tests.server.test_monitoring_counts import commit_rollback


class ReplicaWithPeer(Replica):
    """Two collectors with separate clocks, which collect from each other and from one worker."""

    def __init__(self, directory, monkeypatch, offset_hours=0, peer_offset_hours=0):
        super().__init__(directory, monkeypatch)
        self.reports.save_rows()
        self.offset_seconds, self.peer_offset_seconds = 3600 * offset_hours, 3600 * peer_offset_hours
        self.peer_urls, self.latency_seconds = ["peer"], 0
        self.peer = DeviceReports(directory / "peer", ["worker"], self.fetch_batch, self.peer_urls)
        self.start_collector()

    def swap_collectors(self):
        self.reports, self.peer = self.peer, self.reports
        self.offset_seconds, self.peer_offset_seconds = self.peer_offset_seconds, self.offset_seconds

    def collect_at_peer(self):
        self.swap_collectors()
        asyncio.run(self.reports.collect_reports())
        self.swap_collectors()

    async def fetch_batch(self, url):
        if not url.startswith("peer"):
            return await super().fetch_batch(url)
        query = dict(parse_qsl(urlsplit(url).query))
        self.swap_collectors()
        batch = self.reports.encode_records(math.inf, float(query["unix_time"]))
        self.swap_collectors()
        self.coordinator.now += self.latency_seconds
        return batch

    def summarize_devices(self):
        asyncio.run(self.reports.collect_reports())
        times = self.reports.get_earliest_time(), self.reports.record_own_time()
        bounds = self.history.update_bounds(self.coordinator.archive, self.reports.list_gaps(), *times)
        return RolloutCensus(self.reports).update_summary(self.coordinator.archive, bounds)

    def stop_rollout_after_crash(self, entry_offset_hours):
        self.set_rollout(1.0)
        self.fetch_policy(0)
        self.start_worker()
        self.coordinator.now += 3600 * entry_offset_hours
        commit_rollback(self.coordinator)
        self.set_rollout(0.0)
        self.coordinator.now -= 3600 * entry_offset_hours
        assert self.count_devices() == (3, 3)


@pytest.mark.parametrize("offset_hours", [-2, -100, -10_000])
@pytest.mark.parametrize("is_peer_slow", [False, True])
@pytest.mark.parametrize("restart", [None, "both_collectors", "outdated_file"])
def test_correction_of_a_slow_clock_does_not_shorten_a_gap(
    tmp_path, monkeypatch, offset_hours, is_peer_slow, restart
):
    offsets = (0, offset_hours) if is_peer_slow else (offset_hours, 0)
    replica = ReplicaWithPeer(tmp_path, monkeypatch, *offsets)
    replica.stop_rollout_after_crash(offset_hours)
    replica.collect_at_peer()
    if restart == "both_collectors":
        replica.reports.save_rows()
        replica.peer = DeviceReports(tmp_path / "peer", [], None)
    replica.offset_seconds = replica.peer_offset_seconds = 0
    replica.coordinator.now += 600
    if restart:
        replica.start_collector()
    assert_lease_ends_after(replica, LEASE_SECONDS - 600, 3)


@pytest.mark.parametrize("offset_hours", [-2, -100])
@pytest.mark.parametrize("is_peer_slow", [False, True])
def test_correction_of_a_slow_clock_does_not_expire_its_reports(
    tmp_path, monkeypatch, offset_hours, is_peer_slow
):
    offsets = (0, offset_hours) if is_peer_slow else (offset_hours, 0)
    replica = ReplicaWithPeer(tmp_path, monkeypatch, *offsets)
    if is_peer_slow:
        replica.reports = DeviceReports(tmp_path / "other", [], replica.fetch_batch, replica.peer_urls)
    replica.set_rollout(1.0)
    replica.fetch_policy(0)
    replica.set_rollout(0.0)
    if is_peer_slow:
        replica.collect_at_peer()
    assert replica.count_devices() == (1, 0)
    replica.start_worker()
    replica.offset_seconds = replica.peer_offset_seconds = 0
    assert_lease_ends_after(replica, LEASE_SECONDS, 1)


def test_exchanges_and_restarts_do_not_prolong_the_use_of_a_corrected_clock(tmp_path, monkeypatch):
    replica = ReplicaWithPeer(tmp_path, monkeypatch, peer_offset_hours=-10_000)
    replica.stop_rollout_after_crash(-10_000)
    replica.peer_offset_seconds, replica.latency_seconds = 0, 0.9
    end_time = replica.coordinator.now + LEASE_SECONDS
    while replica.coordinator.now < end_time - 1800:
        replica.collect_at_peer()
        assert replica.count_devices() == (3, 3)
        replica.reports.save_rows()
        replica.start_collector()
        replica.coordinator.now += 1800
    replica.coordinator.now = end_time + 61
    assert replica.count_devices() == (0, 0)
    assert replica.reports.get_earliest_time() == pytest.approx(replica.coordinator.now, abs=1)


@pytest.mark.parametrize("is_corrected", [False, True])
def test_peer_whose_clock_is_far_ahead_prolongs_no_lease(tmp_path, monkeypatch, is_corrected):
    replica = ReplicaWithPeer(tmp_path, monkeypatch, peer_offset_hours=10_000)
    replica.stop_rollout_after_crash(0)
    replica.collect_at_peer()
    replica.reports.save_rows()
    if is_corrected:
        replica.peer_offset_seconds = 0
    replica.start_collector()
    assert_lease_ends_after(replica, LEASE_SECONDS, 3)


@pytest.mark.parametrize("is_corrected", [False, True])
def test_entry_that_is_dated_far_ahead_prolongs_no_gap(tmp_path, monkeypatch, is_corrected):
    replica = ReplicaWithPeer(tmp_path, monkeypatch, peer_offset_hours=10_000)
    replica.stop_rollout_after_crash(10_000)
    if is_corrected:
        replica.peer_offset_seconds = 0
    assert_lease_ends_after(replica, LEASE_SECONDS, 3)


def test_backward_clock_step_does_not_order_a_gap_before_a_report_of_release_0_6_0(tmp_path, monkeypatch):
    replica = ReplicaWithPeer(tmp_path, monkeypatch)
    records = np.array([(1, 3600, 0x600, DeviceActivity.OFF, 0)], REPORT_RECORD)
    replica.reports.add_records(records.tobytes(), replica.coordinator.now)
    replica.stop_rollout_after_crash(0)
    for offset_hours in (-2, 0):
        replica.offset_seconds = 3600 * offset_hours
        assert replica.count_devices() == (3, 3)

"""Activities, faults and labels, which only inform operators."""

import math
import time
import zlib
from collections import Counter

import msgspec
import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fleetgrad.coordinator.entries import Enrolment, Revocation
from fleetgrad.coordinator.rollout import change_rollout, find_share, format_labels, may_device_act
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity, DeviceFault
from fleetgrad.server.admin.documents import DeviceRecord
from fleetgrad.server.devices import queries
from fleetgrad.server.devices.labels import HashIndex
from fleetgrad.server.devices.saved_reports import list_saved_paths, read_saved_records
from fleetgrad.server.devices.table import PageCursor
from tests.server.devices.harness import Cluster

LATEST, REFUSING = DeviceActivity.LATEST_VERSION, DeviceActivity.REFUSING
FAULTY = {"activity": DeviceActivity.FAULTY, "fault": DeviceFault.STUCK_SENSOR, "settings_digest": bytes(4)}
LABELS = st.dictionaries(st.sampled_from("abc"), st.sampled_from("xy"))


def describe_device(cluster):
    cluster.count_devices()
    return cluster.counting.run_query(queries.add_reports, [DeviceRecord("", 1, False, {}, "")])[0]


@pytest.mark.parametrize("gateway_index", [0, 1])
@pytest.mark.parametrize("version_count", [0, 1])
def test_delayed_request_replaces_no_newer_report(cluster, gateway_index, version_count):
    cluster.set_rollout(1.0)
    cluster.coordinator.commit_versions(version_count)
    cluster.clients[0].counter = 1
    cluster.fetch_policy(**FAULTY, highest_version_seen=version_count)
    cluster.coordinator.commit_versions(version_count)
    cluster.clients[0].counter = 0
    cluster.fetch_policy(0, LATEST, gateway_index)
    assert describe_device(cluster).activity == "faulty"
    assert cluster.counting.run_query(queries.list_faults, 60)[1].reason == "stuck_sensor"
    cluster.clients[0].counter = 2
    cluster.fetch_policy(highest_version_seen=version_count)
    assert (describe_device(cluster).activity, cluster.counting.run_query(queries.list_faults, 60)) == (
        "off",
        {},
    )


def test_acknowledged_stop_outranks_any_report(cluster):
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    cluster.set_rollout(0.0)
    cluster.acknowledge_stop()
    cluster.pass_time(600)
    cluster.fetch_policy(0, LATEST)
    assert (describe_device(cluster).activity, cluster.count_devices()) == ("off", (0, 0))


def test_report_with_a_restarted_counter_applies_before_the_rollback_is_acknowledged(cluster):
    cluster.set_rollout(1.0)
    cluster.clients[0].counter = 500
    cluster.fetch_policy(**FAULTY)
    cluster.commit_commands("rollback")
    cluster.clients[0].counter = 0
    cluster.fetch_policy(0, LATEST, gateway_index=1)
    device = describe_device(cluster)
    assert (device.activity, device.lacks_rollback, device.is_rollback_unconfirmed) == (
        "latest_version",
        True,
        True,
    )
    assert cluster.summarize_rollout().online_activity_counts == {"latest_version": 1}


@pytest.mark.parametrize(
    ("age_seconds", "expected"),
    [(60, [[1], [1], []]), (7200, [[], [], []]), (LEASE_SECONDS + 60, [[], [], [1, 2, 3]])],
)
@pytest.mark.parametrize("peer_offset_seconds", [-7000, 0, 400_000])
def test_reports_age_whatever_the_clock_of_the_peer(
    cluster, monkeypatch, age_seconds, expected, peer_offset_seconds
):
    start_time, replica = time.time(), cluster.counting
    cluster.fetch_policy(**FAULTY)
    monkeypatch.setattr(time, "time", lambda: start_time + peer_offset_seconds)
    cluster.serving.update_table()
    page = cluster.serving.table.read_page(PageCursor())
    monkeypatch.setattr(time, "time", lambda: start_time)
    replica.table.merge_page("replica-0", page)
    monkeypatch.setattr(time, "time", lambda: start_time + age_seconds)
    results = map(replica.run_query, (queries.list_online_indexes, queries.list_absent_indexes))
    assert list(map(list, (replica.run_query(queries.list_faults, 3600), *results))) == expected


def test_device_that_was_off_at_its_first_grant_is_starting(cluster):
    cluster.fetch_policy(1)
    cluster.set_rollout(1.0)
    cluster.fetch_policy(0)
    summary = cluster.summarize_rollout()
    assert (summary.starting_count, summary.activity_counts) == (1, {"off": 2, "unknown": 1})


def test_revoked_device_is_reported_until_it_has_stopped(cluster):
    cluster.set_rollout(1.0)
    for index in range(2):
        cluster.fetch_policy(index, LATEST)
    cluster.coordinator.commit(Revocation([1, 2, 3]))
    cluster.acknowledge_stop(0)
    summary = cluster.summarize_rollout()
    assert (summary.device_count, summary.acting_count, summary.permitted_count) == (0, 0, 1)
    assert (summary.activity_counts, summary.release_counts) == ({"latest_version": 1}, {"0.8.0": 1})


@pytest.mark.parametrize("source", ["0.6.0", "0.7.0", "0.7.0 worker"])
def test_saved_reports_of_an_earlier_release_are_read(cluster, tmp_path, source):
    path, fields = tmp_path / "device-reports", (0x600, REFUSING | 128, DeviceFault.STORAGE, 4, 9, 0, 0)
    if source == "0.6.0":
        rows = np.array([(1, 0, 0, 0), (time.time(), 0x600, REFUSING, DeviceFault.STORAGE)], "<f8,<u4,u1,u1")
        data = zlib.compress(rows.tobytes())
    elif source == "0.7.0":
        rows = np.array([(1, *[0] * 7), (time.time(), *fields)], "<f8,<u4,u1,u1,<i8,<u4,<u4,<f4")
        data = b"reports3" + zlib.compress(msgspec.msgpack.encode({"rows": rows.tobytes()}))
    else:
        rows = np.array([(1, 5, *fields)], "<u4,<f8,<u4,u1,u1,<i8,<u4,<u4,<f4")
        document = {"batch2": {"records": rows.tobytes()}, "unix_time": time.time()}
        path, data = tmp_path / "gateway-0-reports", zlib.compress(msgspec.msgpack.encode(document))
    path.write_bytes(data[:-1])
    assert (list_saved_paths(tmp_path), len(read_saved_records(path))) == ([path], 0)
    path.write_bytes(data)
    cluster.serving.table.records.merge_records(read_saved_records(path))
    device = describe_device(cluster)
    assert (device.release, device.activity, device.is_online, device.is_permitted) == (
        "0.6.0",
        "refusing",
        True,
        True,
    )
    assert cluster.counting.run_query(queries.list_faults, math.inf)[1].reason == "storage"


@settings(max_examples=25, deadline=None, suppress_health_check=list(HealthCheck))
@given(
    st.lists(LABELS, min_size=8, max_size=8),
    st.lists(st.tuples(st.sampled_from([0, 0.5, 1]), LABELS), min_size=1),
)
def test_columns_agree_with_the_gateway_on_every_share(tmp_path_factory, label_sets, commands):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"), device_count=8)
    coordinator = cluster.coordinator
    devices = [
        replace(c.device, labels=labels) for c, labels in zip(cluster.clients, label_sets, strict=True)
    ]
    coordinator.commit(Enrolment(devices[:4]))
    for fraction, labels in commands:
        coordinator.commit(change_rollout(coordinator.state.rollout, fraction, labels, False, ""))
    coordinator.commit(Enrolment(devices[4:]))
    rollout, summary = coordinator.state.rollout, cluster.summarize_rollout()
    expected = [
        i for i, d in enumerate(devices, 1) if may_device_act(rollout, compute_agent_id(d.name), d.labels)
    ]
    assert cluster.counting.run_query(queries.list_rollout_indexes, False, 0, 100) == expected
    assert (
        cluster.counting.run_query(queries.list_rollout_indexes, False, 2, 4)
        == [i for i in expected if i > 2][:4]
    )
    share_counts = Counter(format_labels(find_share(rollout, labels).labels) for labels in label_sets)
    assert (
        Counter({format_labels(share.labels): share.device_count for share in summary.shares}) == share_counts
    )
    label_counts = Counter(label for labels in label_sets for label in labels.items())
    assert {(label.key, label.value): label.device_count for label in summary.labels} == label_counts


@given(st.lists(st.integers(0, 2**64 - 1), unique=True), st.lists(st.integers(0, 2**64 - 1)))
def test_hash_index_finds_exactly_its_values(hashes, other_values):
    values = hashes + other_values
    expected = [hashes.index(value) + 1 if value in hashes else 0 for value in values]
    assert HashIndex(hashes).find_numbers(np.array(values, np.uint64)).tolist() == expected

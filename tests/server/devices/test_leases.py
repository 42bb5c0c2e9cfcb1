"""Which devices count as unstopped or rolled back."""

import time

import numpy as np
import pytest
from msgspec.structs import replace

from fleetgrad.coordinator import sessions
from fleetgrad.coordinator.entries import (
    MAX_ISOLATION_SECONDS,
    Enrolment,
    LabelShare,
    RestoreKind,
    Revocation,
)
from fleetgrad.coordinator.rollout import may_device_act
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, Fetch, RefusalReason
from fleetgrad.server.devices import permissions
from fleetgrad.server.devices.contact_ring import get_ring_path
from fleetgrad.server.devices.permissions import EXPIRY_SECONDS
from tests.coordinator.harness import Client
from tests.server.devices.harness import EXPECTED_COUNTS, Cluster

OLD_FIRMWARE = {"has_sections": False, "report": DeviceReport(DeviceActivity.OFF, (0, 7, 0))}


@pytest.mark.parametrize("command", EXPECTED_COUNTS)
@pytest.mark.parametrize("activity", DeviceActivity)
def test_device_counts_until_it_acknowledges_whatever_it_is_sent(cluster, command, activity):
    cluster.set_rollout(1.0)
    cluster.clients[0].counter = 10
    cluster.fetch_policy(activity=activity)
    cluster.commit_commands(command)
    for counter in (8, 7, 11, 12):  # delayed requests, and retries whose replies are lost or unread
        cluster.clients[0].counter = counter
        cluster.fetch_policy(gateway_index=counter % 2)
        assert cluster.count_devices() == EXPECTED_COUNTS[command]
    cluster.clients[0].counter = 0
    cluster.acknowledge_stop()
    assert cluster.count_devices() == (0, 0)


@pytest.mark.parametrize("command", EXPECTED_COUNTS)
def test_lease_expires_after_its_grant_and_not_after_the_command(cluster, command):
    cluster.set_rollout(1.0)
    cluster.fetch_policy(activity=DeviceActivity.LATEST_VERSION)
    cluster.pass_time(50 * 3600)
    cluster.commit_commands(command)
    assert cluster.list_counts_around_expiry(EXPIRY_SECONDS - 50 * 3600 - 60) == [
        EXPECTED_COUNTS[command],
        (0, 0),
    ]
    assert cluster.summarize_rollout().activity_counts == {"unknown": 2} | (
        {} if command == "revoke" else {"off": 1}
    )


@pytest.mark.parametrize("command", ["stop", "rollback"])
def test_firmware_without_sections_acknowledges_with_a_later_version(cluster, command):
    cluster.set_rollout(1.0)
    cluster.coordinator.commit_versions(1)
    cluster.fetch_policy(**OLD_FIRMWARE)
    cluster.commit_commands(command)
    cluster.coordinator.commit_versions(command == "stop")
    assert cluster.fetch_policy(highest_version_seen=1, **OLD_FIRMWARE).part.target_version == 2
    assert cluster.count_devices() == EXPECTED_COUNTS[command]
    cluster.fetch_policy(highest_version_seen=2, **OLD_FIRMWARE)
    assert cluster.count_devices() == (0, 0)


@pytest.mark.parametrize("reason", [RefusalReason.ADDRESS_UNVALIDATED, RefusalReason.CATCHING_UP])
def test_refused_fetch_acknowledges_nothing(cluster, reason):
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    cluster.commit_commands("rollback", "stop")
    client, version = cluster.clients[0], 42 * (reason == RefusalReason.CATCHING_UP)
    datagram = client.seal(client.encode(fetch=Fetch(0), highest_version_seen=version, **OLD_FIRMWARE))
    assert client.open(cluster.coordinator.exchange(datagram))[0].reason == reason
    assert cluster.count_devices() == (1, 1)


@pytest.mark.parametrize("is_granted_again", [False, True])
def test_acknowledgement_covers_the_next_stop_only_without_a_grant_between(cluster, is_granted_again):
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    cluster.set_rollout(0.0)
    token = cluster.fetch_policy().stop_token
    cluster.clients[0].request(stop_token=token)
    cluster.count_devices()
    cluster.set_rollout(1.0)
    if is_granted_again:
        cluster.fetch_policy(stop_token=token)
    cluster.commit_commands("stop", "raise", "stop")
    cluster.clients[0].request(stop_token=token)
    assert cluster.count_devices() == (is_granted_again, 0)


def test_first_lease_after_a_rollback_is_not_rolled_back(cluster):
    cluster.set_rollout(1.0)
    cluster.fetch_policy(0, DeviceActivity.LATEST_VERSION)
    cluster.commit_commands("rollback")
    cluster.fetch_policy(1, DeviceActivity.LATEST_VERSION)
    summary = cluster.summarize_rollout()
    assert summary.activity_counts == {"older_version": 1, "latest_version": 1, "unknown": 1}
    assert (summary.rolled_back_count, summary.online_activity_counts) == (1, {"latest_version": 1})


def test_new_label_is_a_stop(cluster):
    cluster.set_rollout(1.0, LabelShare({"type": "hospital"}, 0.0))
    cluster.fetch_policy()
    cluster.coordinator.commit(
        Enrolment([replace(c.device, labels={"type": "hospital"}) for c in cluster.clients])
    )
    assert cluster.count_devices() == (1, 0)
    cluster.acknowledge_stop()
    assert cluster.count_devices() == (0, 0)


def test_device_keeps_its_lease_with_a_new_key_and_acknowledges_with_it(cluster):
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    cluster.clients[0] = Client(cluster.coordinator, "device-0", "new")
    cluster.coordinator.commit(Enrolment([cluster.clients[0].device]))
    assert compute_agent_id("device-0") not in cluster.coordinator.gateways[0].sessions
    cluster.set_rollout(0.0)
    assert cluster.count_devices() == (1, 0)
    cluster.acknowledge_stop()
    assert cluster.count_devices() == (0, 0)


def test_key_rotations_leave_no_session_behind(cluster):
    for index in range(20):
        cluster.fetch_policy()
        cluster.clients[0] = Client(cluster.coordinator, "device-0", f"key-{index}")
        cluster.coordinator.commit(Enrolment([cluster.clients[0].device]))
    assert np.count_nonzero(cluster.coordinator.gateways[0].sessions.rows["agent_index"]) <= 2


def test_evicted_session_still_counts(cluster, monkeypatch):
    monkeypatch.setattr(sessions, "MAX_SESSIONS", 1)
    cluster.set_rollout(1.0)
    for index in range(3):
        cluster.fetch_policy(index)
    cluster.set_rollout(0.0)
    assert cluster.count_devices() == (3, 0)


@pytest.mark.parametrize("offset_hours", [(100, 0), (-100, 0), (0, 100), (10_000, -10_000), (-2, 95)])
@pytest.mark.parametrize("is_crash", [False, True])
def test_wall_clocks_neither_shorten_nor_prolong_a_lease(cluster, monkeypatch, offset_hours, is_crash):
    start_time = time.time()

    def set_clock(hours):
        cluster.coordinator.now = start_time + 3600 * hours
        monkeypatch.setattr(time, "time", lambda: cluster.coordinator.now)

    set_clock(offset_hours[0])
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    for replica in () if is_crash else (cluster.serving, cluster.counting):
        replica.shut_down()
    set_clock(offset_hours[1])
    for replica in (cluster.serving, cluster.counting):
        replica.restart_processes()
    cluster.commit_commands("rollback", "stop")
    old_files = cluster.counting.copy_disk()
    assert cluster.list_counts_around_expiry() == [(3, 3) if is_crash else (1, 1), (0, 0)]
    set_clock(-150)
    cluster.counting.replace_disk(old_files)
    assert cluster.count_devices() == (0, 0)


@pytest.mark.parametrize("offset_hours", [-10_000, -100, -2, 10_000])
@pytest.mark.parametrize("wrong_index", [0, 1], ids=["serving", "counting"])
@pytest.mark.parametrize("is_crash", [False, True])
@pytest.mark.parametrize("is_corrected", [False, True])
def test_wrong_clock_of_one_replica_neither_shortens_nor_prolongs_a_lease(
    cluster, monkeypatch, offset_hours, wrong_index, is_crash, is_corrected
):
    """That replica also leads, so the entries have its time."""
    wrong_replica, coordinator = (cluster.serving, cluster.counting)[wrong_index], cluster.coordinator
    coordinator.now, offset_seconds, running_replicas = (
        time.time() + 3600 * offset_hours,
        3600 * offset_hours,
        [],
    )

    def bind_clock(replica, method):
        def call_method(*arguments, **options):
            running_replicas.append(replica)
            try:
                return method(*arguments, **options)
            finally:
                running_replicas.pop()

        return call_method

    def read_time():
        return coordinator.now - offset_seconds * (running_replicas[-1:] != [wrong_replica])

    monkeypatch.setattr(time, "time", read_time)
    for replica in (cluster.serving, cluster.counting):
        for name in ("update_table", "copy_page", "read_page", "restart_processes", "run_query"):
            setattr(replica, name, bind_clock(replica, getattr(replica, name)))
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    if is_crash:
        cluster.serving.restart_processes()
    cluster.commit_commands("rollback", "stop")
    expected_counts = (3, 3) if is_crash else (1, 1)
    assert cluster.count_devices() == expected_counts
    if is_corrected:
        coordinator.now, offset_seconds = coordinator.now - offset_seconds, 0
    assert cluster.list_counts_around_expiry() == [expected_counts, (0, 0)]


def test_shutdowns_lose_no_grant_and_add_no_device(cluster):
    cluster.set_rollout(1.0)
    for index in range(2):
        cluster.fetch_policy(index)
        for replica in (cluster.serving, cluster.counting):
            replica.shut_down()
            cluster.pass_time(1)
            replica.restart_processes()
    cluster.set_rollout(0.0)
    assert cluster.count_devices() == (2, 0)


@pytest.mark.parametrize("fault", ["crash", "old_disk", "empty_disk", "lost_pages", "overflow", "many_runs"])
def test_devices_of_the_rollout_count_after_a_loss_until_they_acknowledge_or_expire(cluster, fault):
    replica = cluster.serving
    replica.shut_down()
    old_files = replica.copy_disk()
    replica.restart_processes()
    cluster.count_devices()
    cluster.set_rollout(1.0)
    cluster.fetch_policy(0)
    cluster.commit_commands("rollback", "stop")
    if fault == "overflow":
        for _ in range(128):
            cluster.fetch_policy(2)
    elif fault == "many_runs":
        for _ in range(8):
            replica.shut_down()
            replica.start_worker()
    elif fault == "lost_pages":
        replica.shut_down()
        files, path = replica.copy_disk(), get_ring_path(replica.directory, 0)
        replica.replace_disk(files | {path: files[path][:512]})
    else:
        replica.replace_disk({"crash": replica.copy_disk(), "old_disk": old_files, "empty_disk": {}}[fault])
    cluster.fetch_policy(0)
    assert cluster.count_devices() == (3, 3)
    cluster.acknowledge_stop(1)
    assert cluster.list_counts_around_expiry() == [(2, 2), (0, 0)]


def test_unreachable_replica_makes_an_explained_upper_bound_without_the_control_group(cluster):
    cluster.coordinator.commit(Enrolment([replace(cluster.clients[2].device, labels={"type": "hospital"})]))
    cluster.set_rollout(1.0, LabelShare({"type": "hospital"}, 0.0))
    cluster.fetch_policy(0)
    cluster.commit_commands("rollback", "stop")
    cluster.coordinator.commit(Enrolment([Client(cluster.coordinator, "late").device]))
    for cluster.serving.is_reachable, expected in ((False, (2, 2, 2, ["replica-0"])), (True, (1, 1, 0, []))):
        summary = cluster.summarize_rollout()
        assert (
            *cluster.count_devices(),
            summary.presumed_unstopped_count,
            summary.incomplete_replicas,
        ) == expected


@pytest.mark.parametrize("lost_name", ["", "manifest", "grant_index", "stop_index"])
def test_lost_table_is_rebuilt_from_the_log_and_a_peer(cluster, monkeypatch, lost_name):
    monkeypatch.setattr(permissions, "_MAX_REPLAYED_ENTRY_COUNT", 1)
    cluster.set_rollout(1.0)
    cluster.fetch_policy(0, DeviceActivity.REFUSING, gateway_index=1)
    cluster.pass_time(1)
    cluster.commit_commands("rollback", "stop")
    cluster.pass_time(1)
    expected = cluster.summarize_rollout()
    cluster.serving.synchronize_table([cluster.counting])
    cluster.counting.shut_down()
    files = cluster.counting.copy_disk()
    kept_files = {path: files[path] for path in files if not path.name.startswith(lost_name)}
    assert len(kept_files) < len(files)
    cluster.counting.replace_disk(kept_files)
    assert (cluster.summarize_rollout(), expected.unstopped_count) == (expected, 1)


def test_crash_adds_no_device_whose_permission_lies_outside_the_gap(cluster):
    cluster.commit_commands("raise", "stop")
    cluster.count_devices()
    cluster.serving.restart_processes()
    cluster.commit_commands("raise", "stop")
    assert cluster.count_devices() == (0, 0)


def test_crash_after_a_rollback_adds_no_rolled_back_device(cluster):
    cluster.commit_commands("raise", "rollback")
    cluster.count_devices()
    cluster.serving.restart_processes()
    cluster.set_rollout(0.0)
    assert cluster.count_devices() == (3, 0)


def test_gap_counts_the_devices_that_shares_and_labels_permitted(tmp_path):
    cluster = Cluster(tmp_path, device_count=40)
    coordinator, devices = cluster.coordinator, [client.device for client in cluster.clients]
    coordinator.commit(Revocation([1, 2]))
    coordinator.commit(Enrolment([replace(device, labels={"site": "a"}) for device in devices[2:10]]))
    cluster.set_rollout(0.5, LabelShare({"site": "a"}, 1.0), LabelShare({"site": "b"}, 0.0))
    rollout = coordinator.state.rollout
    coordinator.commit(Enrolment([replace(device, labels={"site": "b"}) for device in devices[2:6]]))
    coordinator.commit(Revocation([7]))
    cluster.set_rollout(0.0)
    cluster.serving.restart_processes()
    random_count = sum(may_device_act(rollout, compute_agent_id(device.name), {}) for device in devices[10:])
    assert 0 < random_count < 30
    assert cluster.count_devices() == (8 + random_count, 0)


@pytest.mark.parametrize("is_revoked", [False, True])
@pytest.mark.parametrize("is_crash", [False, True])
@pytest.mark.parametrize("settings_digest", [None, bytes(4)])
def test_firmware_without_a_lease_never_expires(cluster, is_revoked, is_crash, settings_digest):
    """After a crash, device 2 may be another one with release 0.4.0 or 0.5.0."""
    cluster.set_rollout(1.0)
    cluster.clients[0].request(fetch=Fetch(0), settings_digest=settings_digest)
    cluster.fetch_policy(1)
    if is_crash:
        cluster.serving.restart_processes()
    cluster.set_rollout(0.0)
    cluster.coordinator.commit(Revocation([1, 2, 3] * is_revoked))
    assert cluster.list_counts_around_expiry() == [(2 + is_crash, 0), (1 + is_crash, 0)]


@pytest.mark.parametrize(
    ("kind", "late_count", "hours"), [(RestoreKind.TAKEOVER, 0, 96), (RestoreKind.COPY, 1, 720)]
)
def test_restore_counts_every_device_that_the_lost_cluster_can_have_known(cluster, kind, late_count, hours):
    cluster.restore_cluster(kind)
    cluster.clients.append(Client(cluster.coordinator, "late"))
    cluster.coordinator.commit(Enrolment([cluster.clients[3].device]))
    assert cluster.count_devices() == (3 + late_count,) * 2
    cluster.acknowledge_stop(0)
    for index in (1, 3):
        cluster.fetch_policy(index)
    # Device 2 has not reported its release, which may have no lease.
    assert cluster.list_counts_around_expiry(EXPIRY_SECONDS * hours / 96 + MAX_ISOLATION_SECONDS) == [
        (2 + late_count,) * 2,
        (1, 1),
    ]
    cluster.coordinator.commit(Enrolment([Client(cluster.coordinator, "new").device]))
    cluster.coordinator.commit(Revocation([3]))
    assert cluster.count_devices() == (0, 0)


def test_incomplete_pass_over_the_pages_of_a_peer_hides_no_device(cluster):
    cluster.set_rollout(1.0)
    for index in (0, 2):
        cluster.fetch_policy(index)
    cluster.set_rollout(0.0)
    cluster.counting.update_table()
    assert not cluster.counting.copy_page(cluster.serving)
    assert cluster.counting.summarize_rollout().unstopped_count == 3
    assert cluster.count_devices() == (2, 0)


def test_table_of_another_cluster_is_ignored(cluster):
    old_replica = cluster.serving
    cluster.fetch_policy(0, DeviceActivity.REFUSING)
    cluster.restore_cluster()
    cluster.counting.synchronize_table([old_replica])
    assert cluster.summarize_rollout().activity_counts == {"unknown": 3}

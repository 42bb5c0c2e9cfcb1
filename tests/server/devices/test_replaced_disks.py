"""Whichever disk a replica starts with, each lease is recorded or lies in a gap of the coverage."""

import asyncio
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import HealthCheck, example, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fleetgrad.server.devices import contact_ring
from fleetgrad.server.devices.contact_ring import ContactReader, ContactWriter, get_ring_path
from fleetgrad.server.devices.leases import classify_devices
from fleetgrad.server.supervisor.markers import Marker, MarkerStore
from fleetgrad.server.supervisor.member_disk import MemberDisk
from tests.server.devices.harness import Cluster

STEP_NAMES = ["grant", "restart", "crash", "synchronize", "empty_disk", "old_disk", "peer_disk"]


@settings(deadline=None, max_examples=25, suppress_health_check=list(HealthCheck))
@given(st.lists(st.sampled_from(STEP_NAMES), max_size=8))
@example(["grant", "peer_disk"])
@example(["restart", "grant", "old_disk"])
def test_every_device_with_a_lease_is_unstopped(tmp_path_factory, step_names):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"), device_count=8)
    replica, peer, old_files, rows = cluster.serving, cluster.counting, {}, []
    for index, step_name in enumerate(step_names):
        if step_name == "grant":
            cluster.set_rollout(1.0)
            cluster.fetch_policy(index)
            cluster.set_rollout(0.0)
            rows.append(index + 1)
        elif step_name == "restart":
            replica.shut_down()
            old_files = replica.copy_disk()
            replica.restart_processes()
        elif step_name == "crash":
            replica.restart_processes()
        elif step_name == "synchronize":
            peer.synchronize_table([replica])
        elif step_name == "peer_disk":
            peer.shut_down()
            replica.replace_disk(replica.copy_peer_disk(peer))
            peer.restart_processes()
        else:
            replica.replace_disk(old_files if step_name == "old_disk" else {}, is_rejoin=True)
    for counting in (replica, peer):
        counting.synchronize_table([replica, peer])
        assert counting.run_query(classify_devices, np.array(rows, int)).is_unstopped.all()


def create_config(path, name="replica-0"):
    paths = {f"{prefix}_path": path / prefix for prefix in ("marker", "etcd", "devices")}
    return SimpleNamespace(name=name, cluster_id="cluster", **paths)


def write_closed_run(config, head_index):
    writer = ContactWriter(get_ring_path(config.devices_path, 0), config.name)
    writer.start_run(head_index)
    writer.close_run()


def read_spans(config):
    _, cursors = ContactReader(get_ring_path(config.devices_path, 0), config.name).read_contacts({})
    return [cursor.span for cursor in cursors.values()]


@pytest.mark.parametrize("start_kind", ["resume", "reinstate_copy", "rejoin"])
def test_supervisor_lets_only_a_resumed_disk_continue_its_run(tmp_path, start_kind):
    config = create_config(tmp_path / "original")
    MarkerStore(config).save_marker(Marker())
    write_closed_run(config, 1)
    if start_kind == "reinstate_copy":
        config = create_config(shutil.copytree(tmp_path / "original", tmp_path / "copy"))
        shutil.rmtree(config.etcd_path)  # the copy's times may equal the original's
    disk = MemberDisk(config, config.cluster_id)
    if start_kind == "rejoin":
        asyncio.run(disk.reset_directory(None))
    asyncio.run(disk.save_marker(replace(disk.marker, defect="")))
    write_closed_run(config, 5)
    first_span, second_span = read_spans(config)
    assert second_span.predecessor_id == (first_span.run_id if start_kind == "resume" else 0)


@pytest.mark.parametrize(("owner_name", "expected_span_count"), [("replica-0", 1), ("replica-1", 0)])
def test_runs_of_0_8_0_belong_to_the_owner_of_the_marker(
    tmp_path, monkeypatch, owner_name, expected_span_count
):
    MarkerStore(create_config(tmp_path, owner_name)).save_marker(Marker())
    config = create_config(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(contact_ring, "_compute_owner_id", lambda _: 0)
        write_closed_run(config, 1)
    MemberDisk(config, config.cluster_id)
    assert len(read_spans(config)) == expected_span_count

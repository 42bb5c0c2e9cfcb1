"""A pipelined enrolment and a revocation by label, whose replica is killed while they run."""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleetgrad.coordinator.entries import Device, Enrolment, Revocation, decode_entry
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server import admin_client
from fleetgrad.server.admin import api
from fleetgrad.server.admin.client import enrolment
from fleetgrad.server.admin_client import AdminClient
from tests.server.harness import JOB

pytestmark = [pytest.mark.cluster, pytest.mark.fault]


def test_each_device_is_enrolled_and_revoked_once_despite_a_failover(tmp_path, monkeypatch):
    monkeypatch.setattr(enrolment, "MIN_PIPELINED_DEVICE_COUNT", 0)
    monkeypatch.setattr(api, "MAX_WRITE_BYTES", 20_000)
    monkeypatch.setattr(api, "MAX_REVOCATION_PAGE_SIZE", 500)
    monkeypatch.setattr(admin_client, "_FIRST_STOP_PAGE_SIZE", 500)
    devices = [Device(f"d{index}", os.urandom(32), {"site": str(index % 3)}) for index in range(12_000)]
    with LocalCluster(tmp_path / "cluster", JOB, replica_count=5) as cluster, ThreadPoolExecutor(1) as killer:
        client = AdminClient(cluster.layout.directory, timeout_seconds=120)
        send_request, counts, kills = client.send_request, Counter(), []

        def send_and_kill(request, *arguments, **options):
            kill_points = {api.EnrolDevices: (25, "replica-0"), api.RevokeIndexes: (4, "replica-1")}
            counts[type(request)] += 1
            count, name = kill_points.get(type(request), (0, ""))
            if name and counts[type(request)] >= count and name not in dict(kills):
                kills.append(
                    (
                        name,
                        killer.submit(lambda: name in cluster.running_names and cluster.kill_replicas(name)),
                    )
                )
            return send_request(request, *arguments, **options)

        client.send_request = send_and_kill
        assert client.enrol_devices(devices) == len(devices)
        assert client.revoke_labelled_devices({"site": "1"}) == (4000, 0, set())
        for _, kill in kills:
            kill.result()
        assert len(cluster.running_names) == 3
        bodies = [decode_entry(data).body for data in client.read_entries()]
    enrolled = [device for body in bodies if isinstance(body, Enrolment) for device in body.devices]
    assert sorted(enrolled, key=lambda device: int(device.name[1:])) == devices
    revoked = [index for body in bodies if isinstance(body, Revocation) for index in body.agent_indexes]
    assert sorted(revoked) == [i for i, device in enumerate(enrolled, 1) if device.labels["site"] == "1"]

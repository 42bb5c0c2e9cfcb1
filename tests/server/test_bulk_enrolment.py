"""Enrolment in parts gives the result, and the errors, of enrolment in one piece."""

import contextlib
import os
import random

import numpy as np
import pytest

from fleetgrad.coordinator.entries import Device, Enrolment
from fleetgrad.deployment import enrolment
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import compute_agent_id, hash_device_names
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes import key_history
from fleetgrad.server.admin.changes.devices import (
    create_batch,
    hash_public_keys,
    index_devices,
    is_simulated_name,
    list_name_kinds,
)
from fleetgrad.server.admin.changes.key_history import KeyHistory
from fleetgrad.server.admin.client import device_spool
from fleetgrad.server.admin.client.device_spool import DeviceSpool
from fleetgrad.server.admin_client import AdminClient
from tests.server.operator_harness import ArchiveCluster

FIELD_PRIME = 2**255 - 19


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(enrolment, "_TABLE_LINE_COUNT", 7)
    monkeypatch.setattr(device_spool, "MAX_UNSORTED_DEVICE_COUNT", 10)
    monkeypatch.setattr(api, "MAX_WRITE_BYTES", 1)
    return ArchiveCluster(tmp_path, monkeypatch)


def create_devices(count, seed=0):
    rng = random.Random(seed)
    return [Device(f"d{seed}-{i}", rng.randbytes(32), {"site": f"o'{i % 3}é"}) for i in range(count)]


def get_outcome(function, devices):
    try:
        return sorted(function(devices), key=lambda device: device.name)
    except InputError as error:
        return sorted(str(error).replace("'", " ").split())  # either of two devices may be named first


def spool_devices(devices):
    with contextlib.ExitStack() as resources:
        spool = DeviceSpool(resources)
        spool.add_devices(devices)
        return list(spool)


@pytest.mark.parametrize(
    "create_device",
    [
        lambda d: d,
        lambda d: Device(d.name, bytes(range(32)), d.labels),
        lambda d: Device(d.name, d.public_key, {}),
        lambda d: Device("clone", d.public_key[:31] + bytes([d.public_key[31] ^ 128])),
        lambda d: Device("alias", (FIELD_PRIME + 9).to_bytes(32, "little")),
        lambda d: Device("small order", (FIELD_PRIME + 1).to_bytes(32, "little")),
        lambda d: Device("short key", bytes(range(31))),
        *(lambda d, name=name: Device(name, bytes(range(32))) for name in ("", " a", "a\n", "a" * 129, "é")),
        *(lambda d, x=x: Device("a", bytes(range(32)), x) for x in ({"a=": "b"}, {"a": ""}, {"a": "b=c"})),
        lambda d: Device("a", bytes(range(32)), dict.fromkeys("abcdefghijklmnopq", "1")),
    ],
)
def test_batch_and_spool_apply_the_rules_for_single_devices(monkeypatch, create_device):
    monkeypatch.setattr(device_spool, "MAX_UNSORTED_DEVICE_COUNT", 10)
    devices = [Device("nine", (9).to_bytes(32, "little")), *create_devices(35)]
    devices.append(create_device(devices[1]))
    expected = get_outcome(lambda d: index_devices(d).values(), devices)
    assert get_outcome(lambda d: create_batch(d).devices, devices) == expected
    assert get_outcome(spool_devices, devices) == expected


@pytest.mark.parametrize(
    "names",
    [
        [],
        ["é", "a" * 300],
        ["simulated-0", "simulated-12"],
        ["simulated-1", "simulated-01"],
        ["simulated-1\nsimulated-2"],
    ],
)
def test_columns_of_names_give_the_results_of_single_names(names):
    assert hash_device_names(names).tolist() == list(map(compute_agent_id, names))
    kinds = {kind: is_simulated_name(names[index]) for kind, index in list_name_kinds(names).items()}
    assert kinds == {kind: kind for kind in map(is_simulated_name, names)}


def test_file_of_several_parts_is_enrolled_in_agent_id_order(cluster, tmp_path):
    path = cluster.write_devices({f"d{i}": "o'é" for i in range(30)})
    rows = path.read_text().splitlines()
    path.write_text("\n".join([*rows, *[""] * 20, rows[1], "d30,,north", "d31,,north"]))
    arguments = ("agents", "enrol", path, "--output-directory", tmp_path / "files")
    report = cluster.run_command(*arguments)
    assert (report["device_count"], report["added_count"], report["provisioned_count"]) == (32, 32, 2)
    names = [device["name"] for device in cluster.run_command("agents", "list")]
    assert names == sorted((f"d{i}" for i in range(32)), key=compute_agent_id)
    cluster.archive.agents.verify_agents()
    assert cluster.run_command(*arguments)["unchanged_count"] == 32


@pytest.mark.parametrize(
    ("last_row", "message"),
    [("z,{key},north", "also the key"), ("d0,{key},south", "twice"), ("z,0", "line 32")],
)
def test_error_in_the_last_part_commits_nothing(cluster, last_row, message):
    path = cluster.write_devices({f"d{i}": "north" for i in range(30)})
    key = path.read_text().splitlines()[1].split(",")[1]
    path.write_text(f"{path.read_text()}\n{last_row.format(key=key)}")
    head_index = cluster.archive.head_index
    with pytest.raises(InputError, match=message):
        cluster.run_command("agents", "enrol", path)
    assert cluster.archive.head_index == head_index


def test_late_batch_does_not_undo_a_change_from_between_the_first_batches(cluster):
    devices = sorted(create_devices(25), key=lambda device: compute_agent_id(device.name))
    requests = []

    def intercept(request, answer):
        if type(request) is api.EnrolDevices:
            requests.append(request)
            if len(requests) == 3:
                cluster.append_body(Enrolment([Device(devices[-1].name, bytes(range(32)))]))
        return answer(request)

    cluster.intercept = intercept
    with pytest.raises(InputError, match=f"{devices[-1].name}' was changed concurrently"):
        AdminClient(cluster.directory).enrol_devices(devices)
    assert len(requests) == 25
    assert len(requests[-1].own_entry_indexes) == 22


def test_entry_of_a_concurrent_enrolment_is_read_once(cluster, monkeypatch):
    read_indexes, read_admin_entry = [], cluster.archive.entries.read_admin_entry

    def intercept(request, answer):
        if type(request) is not api.EnrolDevices:
            return answer(request)
        cluster.append_body(Enrolment([Device(f"other-{cluster.archive.head_index}", os.urandom(32))]))
        with monkeypatch.context() as patch:
            patch.setattr(KeyHistory, "read_new_entries", lambda *_: None)
            patch.setattr(
                cluster.archive.entries,
                "read_admin_entry",
                lambda record: read_indexes.append(record.entry_index) or read_admin_entry(record),
            )
            return answer(request)

    cluster.intercept = intercept
    assert AdminClient(cluster.directory).enrol_devices(create_devices(25)) == 25
    assert len(read_indexes) == len(set(read_indexes)) >= 25


@pytest.mark.parametrize("damage", ["none", "flipped byte", "empty file", "another log"])
def test_key_history_has_every_key_whatever_its_files_hold(cluster, tmp_path, monkeypatch, damage):
    monkeypatch.setattr(key_history, "_MIN_SAVED_PAIR_COUNT", 8)
    monkeypatch.setattr(key_history, "_MAX_MERGED_PAIR_COUNT", 30)
    directory, devices = tmp_path / "keys", []
    writer = KeyHistory(directory)
    for seed in range(20):
        devices += (batch := create_devices(5, seed))
        cluster.append_body(Enrolment(batch))
        writer.read_new_entries(cluster.archive)
    content = bytearray((directory / "0").read_bytes())
    content[3] ^= damage == "flipped byte"
    (directory / "0").write_bytes(b"" if damage == "empty file" else content)
    if damage == "another log":
        cluster = ArchiveCluster(tmp_path / "other", monkeypatch)
        devices = create_devices(100, 99)
        for index in range(0, 100, 5):
            cluster.append_body(Enrolment(devices[index : index + 5]))
    read_records, read_entry = [], cluster.archive.entries.read_admin_entry
    cluster.archive.entries.read_admin_entry = lambda record: (
        read_records.append(record) or read_entry(record)
    )
    history = KeyHistory(directory)
    history.read_new_entries(cluster.archive)
    key_hashes = np.append(hash_public_keys([device.public_key for device in devices]), 5)
    assert history.find_holders(key_hashes) == [(i, compute_agent_id(d.name)) for i, d in enumerate(devices)]
    assert len(read_records) <= 1 if damage == "none" else len(read_records) == 20

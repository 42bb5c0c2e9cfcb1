"""Concurrent, repeated and interrupted commands lose no key and revive none."""

import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from fleetgrad.agent.identity import read_identity
from fleetgrad.bench.scale import run_scale_benchmark
from fleetgrad.coordinator.entries import RESTORE_REASON, Device
from fleetgrad.deployment.enrolment import enrol_from_file, rotate_device_key
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.server.admin import api
from fleetgrad.server.admin_client import AdminClient
from tests.server.harness import JOB, enrol_wire_device, run_command

pytestmark = [pytest.mark.cluster, pytest.mark.slow]


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("keys") / "cluster", JOB) as cluster:
        yield cluster.layout.directory


def write_names(path, names):
    path.write_text("name\n" + "\n".join(names))
    return path


def read_file_keys(output_directory):
    identities = map(read_identity, output_directory.glob("*.json"))
    return {identity.name: derive_public_key(identity.private_key).hex() for identity in identities}


def read_enrolled_keys(directory, names):
    return {name: record.public_key for name, record in AdminClient(directory).find_devices(names).items()}


def raise_interrupt(*_, **__):
    raise KeyboardInterrupt


@pytest.mark.parametrize("output_names", [("a", "a"), ("a", "b")])
def test_concurrent_enrolments_leave_only_files_with_the_enrolled_keys(directory, tmp_path, output_names):
    names = [f"concurrent-{output_names[1]}-{index}" for index in range(50)]
    path, barrier = write_names(tmp_path / "devices.csv", names), threading.Barrier(2, timeout=60)

    class RacingClient(AdminClient):
        has_waited = False

        def find_devices(self, names, **options):
            """Both runs read before either writes."""
            records = super().find_devices(names, **options)
            if not self.has_waited:
                self.has_waited = True
                barrier.wait()
            return records

    with ThreadPoolExecutor(2) as executor:
        futures = [
            executor.submit(enrol_from_file, RacingClient(directory), path, tmp_path / name)
            for name in output_names
        ]
    expected_keys = read_enrolled_keys(directory, names)
    for name, future in zip(output_names, futures, strict=True):
        assert read_file_keys(tmp_path / name) == ({} if future.exception() else expected_keys)
    errors = [str(future.exception()) for future in futures if future.exception()]
    assert ["changed concurrently" in error for error in errors] == [True] * (len(set(output_names)) - 1)
    assert sum(future.result().added_count for future in futures if not future.exception()) == len(names)


def test_enrolment_of_several_entries_does_not_undo_a_change_to_its_last_device(directory, monkeypatch):
    admin = AdminClient(directory)
    read_index = admin.get_head_index()
    expected_key = enrol_wire_device(admin, "split-2").device.public_key
    monkeypatch.setattr(api, "MAX_WRITE_BYTES", 1)
    with pytest.raises(InputError, match="'split-2' was changed concurrently"):
        admin.enrol_devices([Device(f"split-{i}", os.urandom(32)) for i in range(3)], read_index=read_index)
    assert admin.get_device("split-2").public_key == expected_key.hex()


def test_key_of_another_or_a_revoked_device_and_a_replaced_key_are_refused(directory):
    admin = AdminClient(directory)
    old_key, new_key = enrol_wire_device(admin, "holder").device.public_key, os.urandom(32)
    with pytest.raises(InputError, match="is also the key of 'holder'"):
        admin.enrol_devices([Device("clone", old_key)], reuses_keys=True)
    run_command(directory, "agents", "rotate-key", "holder", "--public-key", new_key.hex())
    arguments = ("agents", "rotate-key", "holder", "--public-key", old_key.hex())
    with pytest.raises(InputError, match="is a replaced key of 'holder'"):
        run_command(directory, *arguments)
    assert run_command(directory, *arguments, "--reuse-keys")["public_key"] == old_key.hex()
    admin.revoke_devices(["holder"])
    for key in (old_key, new_key, old_key[:31] + bytes([old_key[31] | 128])):
        with pytest.raises(InputError, match="belongs to the revoked device 'holder'"):
            admin.enrol_devices([Device("clone", key)], reuses_keys=True)


def test_interrupted_rotation_commits_the_same_file_when_repeated(directory, tmp_path, monkeypatch):
    name = "空調" * 64
    enrol_wire_device(AdminClient(directory), name)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(AdminClient, "enrol_devices", raise_interrupt)
        rotate_device_key(AdminClient(directory), name, tmp_path)
    expected_key = read_file_keys(tmp_path)[name]
    assert (
        run_command(directory, "agents", "rotate-key", name, "--output-directory", tmp_path)["public_key"]
        == expected_key
    )


def test_production_cluster_refuses_simulated_devices_from_any_client(directory):
    admin = AdminClient(directory)
    enrol_wire_device(admin, "real")
    with pytest.raises(InputError, match="has the real device"):
        run_scale_benchmark(enrolled=20, online=10, directory=directory)
    with pytest.raises(InputError, match="has the real device"):
        admin.enrol_devices([Device("simulated-0", os.urandom(32))])
    assert admin.find_devices(["simulated-0"]) == {}


def test_interrupted_first_backup_can_be_repeated(directory, tmp_path):
    (tmp_path / "server-key.x25519.partial").write_bytes(b"truncated")
    assert run_command(directory, "backup", "create", tmp_path)["head_index"] > 0
    assert list(tmp_path.glob("*.partial")) == []


def test_restore_keeps_later_device_changes_or_refuses_to_replace_their_keys(tmp_path, monkeypatch):
    original, restore = tmp_path / "original", ("backup", "restore", tmp_path / "backup")
    path = write_names(tmp_path / "devices.csv", ["late"])
    enrol = ("agents", "enrol", path, "--output-directory")
    with LocalCluster(original, JOB):
        admin = AdminClient(original)
        admin.enrol_devices(Device(name, os.urandom(32)) for name in ("revoked", "rotated"))
        admin.set_rollout(1.0)  # so the revoked device may still hold a lease after the restore
        admin.roll_back_policy(0)
        run_command(original, "backup", "create", tmp_path / "backup")
        admin.roll_back_policy(0)
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(AdminClient, "confirm_log", raise_interrupt)
            enrol_from_file(admin, path, tmp_path / "keys")
        run_command(original, *enrol, tmp_path / "keys")
        enrol_wire_device(admin, "rotated")
        admin.revoke_devices(["revoked"])
        admin.set_quarantine(["rotated", "late"], is_release=False)
        admin.set_quarantine(["late"], is_release=True)
        admin.set_rollout(0, {"type": "hospital"})
        admin.set_rollout(0.01)
        expected_rollout = replace(admin.get_rollout(), fraction=0.0, reason=RESTORE_REASON)
        expected_devices = [
            replace(d, lacks_rollback=True, is_permitted=True) for d in admin.iterate_devices({})
        ]
        with pytest.raises(InputError, match="replica-0 of the backup's cluster still runs"):
            run_command(tmp_path / "complete", *restore, "--fork")

    report = run_command(tmp_path / "complete", *restore, "--take-over")
    assert (report["backup_version"], report["source_version"]) == (1, 2)
    with LocalCluster(tmp_path / "complete"):
        assert run_command(tmp_path / "complete", *enrol, tmp_path / "empty")["provisioned_count"] == 0
        assert list(AdminClient(tmp_path / "complete").iterate_devices({})) == expected_devices
        assert AdminClient(tmp_path / "complete").get_rollout() == expected_rollout
        quarantined = str(run_command(tmp_path / "complete", "agents", "list", "--quarantined"))
        assert ("'rotated'" in quarantined, "'late'" in quarantined) == (True, False)

    shutil.rmtree(tmp_path / "original-repository")
    report = run_command(tmp_path / "incomplete", *restore, "--fork")
    assert f"every change after {report['backup_time']} is missing" in report["warning"]
    with LocalCluster(tmp_path / "incomplete"):
        unrecorded_path = write_names(tmp_path / "unrecorded.csv", ["unrecorded"])
        with pytest.raises(InputError, match="'unrecorded' may have a key that the restore"):
            enrol_from_file(AdminClient(tmp_path / "incomplete"), unrecorded_path, tmp_path / "empty")
        assert AdminClient(tmp_path / "incomplete").get_rollout().fraction == report["rollout_fraction"] == 0
        with pytest.raises(InputError, match="'late' may have a key that the restore"):
            run_command(tmp_path / "incomplete", *enrol, tmp_path / "empty")
        run_command(tmp_path / "incomplete", *enrol, tmp_path / "keys")
        assert AdminClient(tmp_path / "incomplete").get_device("late") == expected_devices[-1]
        write_names(path, ["new"])
        assert (
            run_command(tmp_path / "incomplete", *enrol, tmp_path / "keys", "--new-devices")["added_count"]
            == 1
        )

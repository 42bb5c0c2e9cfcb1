"""Replacing the server key of real replicas, and restoring them before and after."""

import json
import shutil

import pytest

from fleetgrad.agent.identity import read_identity
from fleetgrad.config.replica import load_endpoints
from fleetgrad.deployment.key_replacement import replace_server_key
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.deployment.membership import add_replica
from fleetgrad.deployment.root_key import read_root_key
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import Fetch, OutcomeCode
from fleetgrad.repository.errors import RepositoryError
from fleetgrad.server.admin import api
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.server_keys import KEY_DIRECTORY_NAME, read_key_files
from fleetgrad.server.tls import SERVER_KEY_FILE
from tests.cluster.devices import provision_device, run_device
from tests.cluster.harness import StorageCluster, wait_until
from tests.server.harness import JOB, WireDevice, enrol_wire_device, fetch_public_page, run_command

pytestmark = [pytest.mark.cluster, pytest.mark.slow]
A, B, C = (f"replica-{index}" for index in range(3))


def assert_serves_and_trains(admin, name, replicas):
    device = enrol_wire_device(admin, name)
    for replica in replicas:
        version = device.wait_for_reply(replica, fetch=Fetch(0)).part.target_version
    assert device.wait_for_outcome(device.create_submission(version), replicas).code == OutcomeCode.APPLIED


def test_devices_follow_a_replacement_that_one_replica_misses(tmp_path):
    with LocalCluster(directory := tmp_path / "cluster", JOB) as cluster:
        admin, root_key_path = AdminClient(directory), tmp_path / "root.key"
        cluster.layout.root_key_path.rename(root_key_path)
        run_command(directory, "rollout", "set", 1)
        identity, legacy_device = provision_device(directory, "device"), enrol_wire_device(admin, "legacy")
        enrol_wire_device(admin, "unseen")
        legacy_device.wait_for_reply(admin.replicas[0], fetch=Fetch(0))
        with run_device(identity, tmp_path / "state", 0):
            wait_until(
                lambda: admin.count_key_reach().following_count and admin.count_key_reach().stranded_count
            )

        command = directory, "keys", "replace", "--root-key", root_key_path
        preview = run_command(*command, "--dry-run")
        assert [preview[f"{name}_count"] for name in ("following", "stranded", "unknown")] == [1, 1, 1]
        assert [row["name"] for row in run_command(directory, "keys", "stranded")] == ["legacy", "unseen"]
        with pytest.raises(InputError, match=r"stranded_count=1 .* unknown_count=1"):
            run_command(*command)
        with pytest.raises(InputError, match="cannot read the root key"):
            run_command(directory, "keys", "replace")
        with pytest.raises(InputError, match="the root key has the public key"):
            run_command(directory, "keys", "replace", "--root-key", cluster.layout.recovery_key_path)
        assert admin.get_key_status().proposed_generation is None

        old_token = admin.get_server_key().metrics_token
        cluster.kill_replicas(C)
        result = run_command(*command, "--strand-devices")
        assert (result["key_generation"], result["replicas"][C]) == (1, "unreachable")
        assert load_endpoints(directory).server_public_key == result["server_public_key"]
        assert result["server_public_key"] != identity.server_public_key.hex()
        assert admin.count_key_reach().earlier_key_count == 3
        with run_device(identity, tmp_path / "state", 1):
            wait_until(lambda: admin.count_key_reach().earlier_key_count == 2)
        run_command(directory, "rollout", "set", 0)
        assert {"legacy", "unseen"} <= {d.name for d in admin.iterate_rollout_devices(is_unstopped=True)}
        run_command(directory, "rollout", "set", 1)

        shutil.rmtree(cluster.configs[C].data_path)
        cluster.start_replica(C)
        cluster.wait_until_ready()
        assert_serves_and_trains(admin, "new", admin.replicas)
        new_token = admin.get_server_key().metrics_token
        for replica in admin.replicas:
            assert legacy_device.send_request(replica, fetch=Fetch(0)) is None
            assert fetch_public_page(replica, "/metrics", old_token)[0] == 401
            assert fetch_public_page(replica, "/metrics", new_token)[0] == 200

        assert run_command(directory, "keys", "replace-metrics-token")["metrics_token"] != new_token
        wait_until(lambda: fetch_public_page(admin.replicas[0], "/metrics", new_token)[0] == 401)
        [private_key] = read_key_files(cluster.configs[C].data_path)
        assert not any(
            private_key in b"".join(page) for page in admin.iterate_entry_pages(1, admin.get_head_index())
        )

        report = run_command(directory, "keys", "update-files", tmp_path / "files")
        assert report == {"file_count": 1, "updated_count": 1}
        updated = read_identity(tmp_path / "files" / "device.json")
        assert (updated.key_generation, updated.private_key) == (1, identity.private_key)
        with run_device(identity, tmp_path / "other-state", 1, "http"):
            pass


def test_replacement_completes_after_the_only_holder_of_the_proposed_key_is_killed(tmp_path, monkeypatch):
    monkeypatch.setattr("fleetgrad.deployment.key_replacement._COPY_TIMEOUT_SECONDS", 3.0)
    with LocalCluster(directory := tmp_path / "cluster", JOB) as cluster:
        admin, victims = AdminClient(directory), []
        send_request = admin.send_request

        def kill_proposer(request, *arguments):
            if isinstance(request, api.ProposeServerKey) and not victims:
                for name in (B, C):  # without this directory, they cannot save their copies
                    (cluster.configs[name].data_path / KEY_DIRECTORY_NAME).touch()
                result = AdminClient(directory, replica_name=A).send_request(request, *arguments)
                cluster.kill_replicas(A)
                for name in (B, C):
                    (cluster.configs[name].data_path / KEY_DIRECTORY_NAME).unlink()
                victims.append(A)
                return result
            return send_request(request, *arguments)

        admin.send_request = kill_proposer
        status = replace_server_key(admin, read_root_key(cluster.layout.root_key_path))
        assert status.key_generation >= 2
        cluster.start_replica(A)
        cluster.wait_until_ready()
        added_replica = add_replica(cluster.layout)  # its directory has only the first key
        cluster.reload_configs()
        cluster.start_replica(added_replica.name)
        cluster.wait_until_ready()
        assert_serves_and_trains(admin, "device", [*admin.replicas, added_replica])


def test_restores_continue_the_newest_key_and_never_a_replaced_one(tmp_path):
    with LocalCluster(directory := tmp_path / "cluster", JOB) as cluster:
        identity, root_key_path = provision_device(directory, "device"), cluster.layout.root_key_path
        for name in ("old-backup", "backup"):
            run_command(directory, "backup", "create", tmp_path / name)
        run_command(directory, "keys", "replace", "--strand-devices")
        run_command(directory, "repository", "init", url := tmp_path / "second-repository")
        public_key = run_command(directory, "keys", "replace", "--strand-devices")["server_public_key"]
        for name in ("backup", "new-backup"):
            run_command(directory, "backup", "create", tmp_path / name)
        private_keys = read_key_files(cluster.configs[A].data_path)
    for path in (*url.rglob("*"), *tmp_path.joinpath("cluster-repository").rglob("*")):
        assert path.is_dir() or not any(key in path.read_bytes() for key in private_keys)
    recovery_key = "--recovery-key", cluster.layout.recovery_key_path

    def restore(name, source, *options):
        run_command(tmp_path / name, "backup", "restore", source, *options)
        return json.loads((tmp_path / name / "endpoints.json").read_text())

    with pytest.raises(InputError, match=r"replaced this server key.*--recovery-key"):
        restore("refused", tmp_path / "old-backup", "--fork")
    test_cluster = restore("test", url, *recovery_key, "--allow-running-original")
    assert test_cluster["server_public_key"] != public_key
    assert test_cluster["root_public_key"] != identity.root.public_key.hex()
    for name, source, options in [
        ("a", tmp_path / "old-backup", recovery_key),
        ("b", tmp_path / "backup", ()),
        ("c", tmp_path / "new-backup", ()),
        ("d", url, recovery_key),
    ]:
        endpoints = restore(name, source, *options, "--take-over")
        assert (endpoints["server_public_key"], endpoints["key_generation"]) == (public_key, 2)
    with LocalCluster(tmp_path / "d"):
        run_command(tmp_path / "d", "rollout", "set", 1)
        with run_device(identity, tmp_path / "state", 2):
            pass

    assert restore("e", url, *recovery_key, "--take-over", "--replace-server-key")["key_generation"] > 2
    with LocalCluster(tmp_path / "e"):
        admin = AdminClient(tmp_path / "e")
        assert not admin.get_key_status().is_signed
        assert WireDevice(admin, "device", identity.private_key).wait_for_reply(
            admin.replicas[0], is_poll=True
        )
        result = run_command(
            tmp_path / "e", "keys", "replace", "--root-key", root_key_path, "--strand-devices"
        )
        run_command(tmp_path / "e", "rollout", "set", 1)
        with run_device(identity, tmp_path / "state", result["key_generation"]):
            pass


def test_storage_only_replica_without_a_key_keeps_storing_and_gets_no_key(tmp_path):
    cluster = StorageCluster(tmp_path / "cluster")
    (cluster.configs[C].credentials_path / SERVER_KEY_FILE).unlink()
    with cluster:
        cluster.commit_entries(3)
        cluster.assert_recovered()
        assert cluster.wait_for_report(C, bool).processes["archiver"].start_count == 1
    assert read_key_files(cluster.configs[C].data_path) == []


@pytest.mark.slow
def test_earlier_backup_is_restored_with_a_recovery_key_from_after_the_replacement(tmp_path):
    recovery_key, backup = ("--recovery-key", tmp_path / "new.key"), tmp_path / "backup"
    with LocalCluster(directory := tmp_path / "cluster", JOB):
        run_command(directory, "backup", "create", backup)
        public_key = run_command(directory, "keys", "replace")["server_public_key"]
        run_command(directory, "repository", "init", tmp_path / "second-repository", *recovery_key)
    command = tmp_path / "restored", "backup", "restore", backup, "--take-over"
    with pytest.raises(RepositoryError, match="pass the recovery key of that repository"):
        run_command(*command)
    run_command(*command, *recovery_key)
    assert load_endpoints(tmp_path / "restored").server_public_key == public_key

"""`fleetgrad cluster rotate-certificates`, with each replica on its own copy of the credentials."""

import asyncio
import itertools
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import pytest
from cryptography import x509

from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.deployment import credentials
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import InputError
from fleetgrad.server import tls
from fleetgrad.server.admin_client import AdminClient, UnavailableError
from fleetgrad.server.connections import create_session
from tests.server.harness import JOB, enrol_wire_device, run_command


def list_reachable_ports(client_config, address):
    async def try_ports():
        ports = []
        async with create_session(client_config) as session:
            for port in (
                address.admin_port,
                address.supervisor_port,
                address.archiver_port,
                address.etcd_client_port,
                address.etcd_peer_port,
                *address.gateway_ports,
            ):
                try:
                    async with session.get(address.format_url(port)):
                        ports.append(port)
                except aiohttp.ClientError:
                    continue
        return ports

    return asyncio.run(try_ports())


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize("follows_unfinished_rotation", [False, True])
def test_rotation_revokes_the_old_certificates_while_training_continues(
    tmp_path, follows_unfinished_rotation
):
    with LocalCluster(tmp_path / "running", JOB) as cluster:
        directory, stolen = tmp_path / "administrators-copy", tmp_path / "stolen"
        for path in (directory, stolen):
            shutil.copytree(cluster.layout.directory, path, ignore=shutil.ignore_patterns("data"))
        stolen_replica = load_replica_config(stolen / "replica-0" / "replica.toml")
        device = enrol_wire_device(AdminClient(directory), "device")
        versions = itertools.count()

        def deploy_credentials(name):
            cluster.stop_replicas(name)
            version = next(versions)
            assert device.wait_for_outcome(device.create_submission(version)).value == version + 1
            shutil.copytree(
                directory / name / "credentials", cluster.configs[name].credentials_path, dirs_exist_ok=True
            )
            cluster.start_replica(name)
            cluster.wait_until_ready()

        def update_stolen_trust():
            """Certificates are public, so a failure must come from the server's refusal."""
            for name in ("administrator", "replica-0"):
                source = directory / "administrator" / "credentials" / tls.REPLICA_AUTHORITY_FILE
                shutil.copy(source, stolen / name / "credentials")

        if follows_unfinished_rotation:
            run_command(directory, "cluster", "rotate-certificates")
            deploy_credentials("replica-2")
            shutil.copytree(directory, stolen, dirs_exist_ok=True)
        run_command(directory, "cluster", "rotate-certificates")
        for name in cluster.names:
            AdminClient(directory, replica_name=name).set_rollout(1.0)  # tools-10 (0.8.0)
            with pytest.raises(InputError, match=f"{name} presents its old certificate"):
                run_command(
                    directory,
                    "operators",
                    "add",
                    "ann",
                    "--role",
                    "viewer",
                    "--output-directory",
                    tmp_path / "ann",
                )
            with pytest.raises(InputError, match=f"{name} presents its old certificate"):
                run_command(directory, "cluster", "rotate-certificates", "--finish")
            deploy_credentials(name)
        update_stolen_trust()
        with pytest.raises(UnavailableError):
            AdminClient(stolen, timeout_seconds=0).get_head_index()
        assert len(list_reachable_ports(stolen_replica, cluster.configs["replica-1"].address)) == 6

        run_command(directory, "cluster", "rotate-certificates", "--finish")
        for name in cluster.names:
            deploy_credentials(name)
        update_stolen_trust()
        for config in cluster.configs.values():
            assert list_reachable_ports(stolen_replica, config.address) == []
        assert run_command(directory, "versions", "verify")["is_valid"]


def test_rotation_can_be_repeated_and_names_what_is_missing(tmp_path):
    directory = tmp_path / "cluster"

    def read_authorities():
        return (directory / "replica-0" / "credentials" / tls.REPLICA_AUTHORITY_FILE).read_bytes()

    def finish_rotation(*skipped_names):
        options = [f"--skip={name}" for name in skipped_names]
        run_command(directory, "cluster", "rotate-certificates", "--finish", *options)

    run_command(directory, "cluster", "init")
    with pytest.raises(InputError, match="no rotation has begun"):
        finish_rotation()
    run_command(directory, "cluster", "rotate-certificates")
    old_authorities = read_authorities()
    run_command(directory, "cluster", "rotate-certificates")
    all_authorities = read_authorities()
    run_command(directory, "cluster", "move", "replica-0", "--host", "localhost")
    assert read_authorities() == all_authorities != old_authorities
    with pytest.raises(InputError, match="replica-2 does not answer"):
        finish_rotation("replica-0", "replica-1")
    with pytest.raises(InputError, match="skip='replica-3' is not one of"):
        finish_rotation("replica-3")
    finish_rotation("replica-0", "replica-1", "replica-2")
    assert old_authorities + read_authorities() == all_authorities
    assert sorted(path.name for path in (directory / "authority").iterdir()) == [
        "administrator",
        "recovery.key",
        "replica",
        "root.key",
    ]


REPLICA_NAMES = ["replica-0", "replica-1", "replica-2"]


def read_certificates(directory, pattern="*.pem"):
    paths = [path for path in directory.rglob(pattern) if path.name != tls.PRIVATE_KEY_FILE]
    return {item for path in paths for item in x509.load_pem_x509_certificates(path.read_bytes())}


def assert_credentials_are_consistent(layout):
    for names, file in (
        (REPLICA_NAMES, tls.REPLICA_AUTHORITY_FILE),
        (["administrator"], tls.ADMINISTRATOR_AUTHORITY_FILE),
    ):
        [authority] = read_certificates(layout.directory, file)
        for name in names:
            path = credentials.get_credentials_path(layout, name) / tls.CERTIFICATE_FILE
            x509.load_pem_x509_certificate(path.read_bytes()).verify_directly_issued_by(authority)
    for name in REPLICA_NAMES:
        tls.create_client_context(load_replica_config(layout.get_replica_config_path(name)))


def test_complete_rotation_revokes_everything_after_an_interruption_at_any_sync(tmp_path, monkeypatch):
    run_command(tmp_path / "original", "cluster", "init")
    for interruption_index in itertools.count():
        layout = ClusterLayout(shutil.copytree(tmp_path / "original", tmp_path / str(interruption_index)))
        remaining_counts = itertools.count(interruption_index, -1)

        def sync_file(_, counts=remaining_counts):
            if next(counts) == 0:
                raise KeyboardInterrupt

        monkeypatch.setattr(os, "fsync", sync_file)
        try:
            credentials.begin_rotation(layout)
            credentials.finish_rotation(layout, REPLICA_NAMES)
            break
        except KeyboardInterrupt:
            leaked_certificates = read_certificates(layout.directory)
        credentials.begin_rotation(layout)
        credentials.finish_rotation(layout, REPLICA_NAMES)
        assert not leaked_certificates & read_certificates(layout.directory)
        assert_credentials_are_consistent(layout)
    assert interruption_index > 40


def test_concurrent_rotations_leave_consistent_credentials(tmp_path):
    layout = ClusterLayout(tmp_path / "cluster")
    run_command(layout.directory, "cluster", "init")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(credentials.begin_rotation, [layout] * 4))
    credentials.finish_rotation(layout, REPLICA_NAMES)
    assert_credentials_are_consistent(layout)

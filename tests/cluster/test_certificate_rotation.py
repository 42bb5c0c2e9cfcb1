"""`fleetgrad cluster rotate-certificates`, with each replica on its own copy of the credentials."""

import asyncio
import itertools
import shutil

import aiohttp
import pytest

from fleetgrad.config.replica import load_replica_config
from fleetgrad.errors import InputError
from fleetgrad.server.admin_client import AdminClient, UnavailableError
from fleetgrad.server.cluster import tls
from fleetgrad.server.cluster.connections import create_session
from fleetgrad.server.cluster.local import LocalCluster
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
def test_rotation_revokes_the_old_certificates_while_training_continues(tmp_path):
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

        run_command(directory, "cluster", "rotate-certificates")
        for name in cluster.names:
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
    old_authority = read_authorities()
    with pytest.raises(InputError, match="no rotation has begun"):
        finish_rotation()
    run_command(directory, "cluster", "rotate-certificates")
    both_authorities = read_authorities()
    run_command(directory, "cluster", "rotate-certificates")
    run_command(directory, "cluster", "move", "replica-0", "--host", "localhost")
    assert read_authorities() == both_authorities
    with pytest.raises(InputError, match="replica-2 does not answer"):
        finish_rotation("replica-0", "replica-1")
    with pytest.raises(InputError, match="skip='replica-3' is not one of"):
        finish_rotation("replica-3")
    finish_rotation("replica-0", "replica-1", "replica-2")
    assert old_authority + read_authorities() == both_authorities
    assert sorted(path.name for path in (directory / "authority").iterdir()) == ["administrator", "replica"]

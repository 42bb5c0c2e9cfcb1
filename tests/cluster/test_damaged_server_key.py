"""A damaged server key reaches no device, provisioning file or restored cluster."""

import asyncio
import contextlib
import os
import shutil

import pytest
from aiohttp import web

from fleetgrad.config.replica import load_endpoints
from fleetgrad.coordinator.entries import RestoreKind
from fleetgrad.deployment.addresses import plan_addresses, reserve_local_ports
from fleetgrad.deployment.backup import create_backup
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.deployment.provisioning import Provisioner
from fleetgrad.deployment.restore import RestoreRequest, restore_backup
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server import tls
from fleetgrad.server.admin.api import ADMIN_PATH
from fleetgrad.server.admin.documents import ServerKey
from fleetgrad.server.admin_client import AdminClient, UnavailableError
from fleetgrad.server.connections import create_document_response, serve_routes
from fleetgrad.server.supervisor.data_directory import prepare_data_directory
from fleetgrad.server.supervisor.markers import Marker
from fleetgrad.server.supervisor.reports import ReplicaReport
from fleetgrad.server.supervisor.server_key_check import ServerKeyCheck
from tests.cluster.harness import convert_to_earlier_release, copy_survivor, load_config, wait_until
from tests.server.harness import JOB

A, B, C = (f"replica-{index}" for index in range(3))


def flip_key_bit(directory, offset=10):
    key = bytearray((directory / tls.SERVER_KEY_FILE).read_bytes())
    key[offset] ^= 4
    (directory / tls.SERVER_KEY_FILE).write_bytes(key)


@pytest.fixture
def directory(tmp_path):
    with reserve_local_ports() as base_port:
        yield create_cluster(tmp_path / "cluster", JOB, plan_addresses(base_port=base_port)).directory


def assert_restore_is_refused(backup_directory, **options):
    restored = backup_directory.with_name("restored")
    for kind in (RestoreKind.COPY, RestoreKind.TAKEOVER):
        with pytest.raises(InputError, match=r"server key in \S+ is damaged"):
            restore_backup(backup_directory, RestoreRequest(restored, kind), **options)
        assert not restored.exists()


@pytest.mark.parametrize("offset", [0, 10], ids=["same_public_key", "other_public_key"])
def test_digest_exposes_the_key_of_a_replica_and_of_a_survivor(directory, offset):
    prepare_data_directory(config := load_config(directory))
    flip_key_bit(config.credentials_path, offset)
    with pytest.raises(InputError, match="is damaged"):
        tls.load_server_private_key(config)
    assert_restore_is_refused(copy_survivor(config, directory.with_name("survivor")))


def test_endpoints_file_exposes_the_key_of_an_earlier_release(directory):
    convert_to_earlier_release(directory)
    survivor = copy_survivor(load_config(directory), directory.with_name("survivor"))
    flip_key_bit(survivor)
    assert_restore_is_refused(survivor, receipts_directories=[directory / "administrator"])
    shutil.copy(directory / "endpoints.json", survivor)
    assert_restore_is_refused(survivor)
    flip_key_bit(survivor)
    restore_backup(
        survivor,
        RestoreRequest(
            directory.with_name("restored"), RestoreKind.TAKEOVER, addresses=load_config(directory).replicas
        ),
    )
    assert load_endpoints(directory.with_name("restored")) == load_endpoints(directory)


def test_keys_of_replicas_of_an_earlier_release_are_compared(directory, monkeypatch):
    monkeypatch.setattr(os, "environ", dict(os.environ))
    convert_to_earlier_release(directory)
    config = load_config(directory)
    public_keys = dict.fromkeys([A, B, C], bytes.fromhex(load_endpoints(directory).server_public_key))
    digest = tls.hash_server_key(tls.load_server_private_key(config))
    peers = [ReplicaReport(name, Marker(), server_key_digest=digest) for name in (B, C)]

    def serve_key(replica):
        async def handle_request(_):
            return create_document_response(ServerKey(public_keys[replica.name], b""))

        routes, context = [web.post(ADMIN_PATH, handle_request)], tls.create_admin_server_context(config)
        return serve_routes(replica.host, replica.admin_port, routes, context)

    async def check_keys():
        async with contextlib.AsyncExitStack() as stack:
            for replica in config.replicas:
                await stack.enter_async_context(serve_key(replica))
            assert ServerKeyCheck(config, False).find_fault(peers) == ""
            flip_key_bit(config.credentials_path)
            with pytest.raises(InputError, match="is damaged"):  # as in a child that restarts
                tls.load_server_private_key(config)
            del os.environ[tls.SERVER_KEY_DIGEST_VARIABLE]
            assert "differs from that of" in ServerKeyCheck(config, False).find_fault(peers)
            public_keys[A] = bytes(32)
            for use_key in (Provisioner, create_backup):
                with pytest.raises(FleetgradError, match="a replica's server key is damaged"):
                    await asyncio.to_thread(use_key, AdminClient(directory), directory.with_name("output"))

    asyncio.run(check_keys())


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize("has_digest", [True, False])
def test_replica_with_a_damaged_key_serves_only_after_its_repair(directory, has_digest):
    if not has_digest:
        convert_to_earlier_release(directory)
    backup_directory = directory.with_name("backup")
    with LocalCluster(directory) as cluster:
        cluster.stop_replicas(A)
        flip_key_bit(cluster.configs[A].credentials_path)
        cluster.start_replica(A)
        admin = AdminClient(directory)
        wait_until(lambda: "the server key in" in admin.get_status().replicas[0].detail)
        assert wait_until(lambda: cluster.fetch_reports().get(A)).processes["etcd"].start_count == 0
        with pytest.raises(UnavailableError):
            AdminClient(directory, 0, A).get_server_key()
        create_backup(admin, backup_directory)
        admin.set_rollout(0.5)
        cluster.stop_replicas(A)
        shutil.copy(backup_directory / tls.SERVER_KEY_FILE, cluster.configs[A].credentials_path)
        cluster.start_replica(A)
        cluster.wait_until_ready()
    (directory / "endpoints.json").unlink()
    flip_key_bit(backup_directory)
    assert_restore_is_refused(backup_directory)
    request = RestoreRequest(directory.with_name("restored"), RestoreKind.COPY, replaces_server_key=True)
    report = restore_backup(backup_directory, request)
    assert f"every change after {report.backup_time} is missing" in report.warning

"""Who accepts whom during `cluster rotate-certificates` (restore-8 and tools-10 of 0.8.0)."""

import contextlib
import shutil
import ssl
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fleetgrad.config.replica import ClusterLayout, load_administrator_config, load_replica_config
from fleetgrad.coordinator.entries import Role
from fleetgrad.coordinator.operators import BUILT_IN_NAME
from fleetgrad.deployment.credentials import begin_rotation, finish_rotation
from fleetgrad.deployment.operators import add_operator
from fleetgrad.errors import InputError
from fleetgrad.server import tls
from fleetgrad.server.admin.access import Authenticator
from fleetgrad.server.admin_client import AdminClient
from tests.server.operator_harness import ArchiveCluster


def run_handshake(operator_config_path, server_context):
    """Raises `ssl.SSLCertVerificationError` if either side refuses the other's certificate."""
    requests, replies = ssl.MemoryBIO(), ssl.MemoryBIO()
    client_context = tls.create_client_context(load_administrator_config(operator_config_path))
    client = client_context.wrap_bio(replies, requests)
    server = server_context.wrap_bio(requests, replies, server_side=True)
    for side in (client, server, client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    return server.getpeercert(binary_form=True)


@pytest.fixture
def layout(tmp_path, monkeypatch):
    return ClusterLayout(ArchiveCluster(tmp_path, monkeypatch).directory)


@pytest.fixture
def old_server_context(layout):
    context = tls.create_admin_server_context(
        load_replica_config(layout.get_replica_config_path("replica-0"))
    )
    run_handshake(layout.administrator_config_path, context)
    return context


def test_operator_of_a_rotation_refuses_an_old_replica_certificate(
    tmp_path, layout, old_server_context, monkeypatch
):
    begin_rotation(layout)
    monkeypatch.setattr(tls, "verify_server_certificate", Mock())  # every replica has restarted
    client = AdminClient(layout.directory)
    client.list_operators = Mock(side_effect=[[], [SimpleNamespace(name="ann")]])
    client.fetch_replicas = Mock(return_value=client.fetch_replicas())
    client.create_write_id, client.send_request = Mock(), Mock()  # only the directory matters
    add_operator(client, "ann", Role.ADMINISTRATOR, tmp_path / "ann")
    replicas = load_administrator_config(layout.administrator_config_path).replicas
    finish_rotation(layout, skipped_names=[replica.name for replica in replicas])
    old_server_context.verify_mode = ssl.CERT_NONE
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(tmp_path / "ann" / "administrator.toml", old_server_context)


def test_operator_is_not_added_while_a_replica_has_its_old_certificate(tmp_path, layout, monkeypatch):
    begin_rotation(layout)
    errors = [ConnectionRefusedError(), ssl.SSLCertVerificationError()]
    monkeypatch.setattr(tls, "verify_server_certificate", Mock(side_effect=errors))
    with pytest.raises(InputError, match="replica-1 presents its old certificate"):
        add_operator(AdminClient(layout.directory), "ann", Role.ADMINISTRATOR, tmp_path / "ann")


def test_administrator_reaches_each_replica_that_has_not_restarted_since_its_certificate(tmp_path, layout):
    """A replica accepts the administrator of its own rotation and of every later one, and no earlier one."""
    ports, config_paths = [], []
    for index in range(4):
        if index:
            begin_rotation(layout)
        ports.append(Authenticator(load_replica_config(layout.get_replica_config_path("replica-0"))))
        copy = shutil.copytree(layout.administrator_config_path.parent, tmp_path / f"copy-{index}")
        config_paths.append(copy / layout.administrator_config_path.name)
    trusted_path = layout.administrator_config_path.parent / "credentials" / tls.REPLICA_AUTHORITY_FILE
    for index, path in enumerate(config_paths):
        shutil.copy(trusted_path, path.parent / "credentials")  # so only the replica can refuse
        for port in ports[: index + 1]:
            assert port.identify_caller(run_handshake(path, port.ssl_context)).name == BUILT_IN_NAME
        for port in ports[index + 1 :]:
            with pytest.raises(ssl.SSLCertVerificationError):
                run_handshake(path, port.ssl_context)

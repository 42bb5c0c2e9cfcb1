"""Open bugs of `cluster rotate-certificates`."""

import contextlib
import ssl
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fleetgrad.config.replica import ClusterLayout, load_administrator_config, load_replica_config
from fleetgrad.coordinator.entries import Role
from fleetgrad.deployment.credentials import begin_rotation, finish_rotation
from fleetgrad.deployment.operators import add_operator
from fleetgrad.server import tls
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


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="restore-8 (0.8.0): the operator has both authorities"
)
def test_operator_of_a_rotation_refuses_an_old_replica_certificate(tmp_path, layout, old_server_context):
    begin_rotation(layout)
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


@pytest.mark.xfail(
    strict=True,
    raises=ssl.SSLCertVerificationError,
    reason="tools-10 (0.8.0): the administrator's new authority is not cross-signed",
)
def test_cluster_directory_reaches_a_replica_that_has_not_restarted(layout, old_server_context):
    begin_rotation(layout)
    run_handshake(layout.administrator_config_path, old_server_context)

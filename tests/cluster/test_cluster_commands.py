"""`fleetgrad cluster` and the files that it writes."""

import datetime
import json
import os
import shutil
import stat
import subprocess
import sys
from pathlib import Path

import pytest
from cryptography import x509
from nacl.public import PrivateKey
from typer.testing import CliRunner

from fleetgrad.cli.cluster import application
from fleetgrad.config.replica import ClusterLayout, load_endpoints, load_replica_config
from fleetgrad.deployment import addresses
from fleetgrad.deployment.launcher import find_supervisor, list_config_paths
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import InputError
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.files import sync_replica_files
from fleetgrad.server.supervisor.data_directory import prepare_data_directory
from fleetgrad.server.tls import CERTIFICATE_FILE, load_server_private_key
from tests.cluster.harness import read_archive


def invoke_command(directory, *arguments):
    result = CliRunner().invoke(
        application, [*arguments, "--directory", str(directory), "--json"], catch_exceptions=False
    )
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


@pytest.fixture
def layout(tmp_path):
    invoke_command(tmp_path / "cluster", "init", "--hosts", "10.0.0.1, B.example ,[fd00::3]")
    return ClusterLayout(tmp_path / "cluster")


def test_replica_directories_are_self_contained(layout, tmp_path):
    endpoints = load_endpoints(layout.directory)
    assert [replica.host for replica in endpoints.replicas] == ["10.0.0.1", "b.example", "fd00::3"]
    configs = [
        load_replica_config(shutil.move(layout.directory / r.name, tmp_path / r.name) / "replica.toml")
        for r in endpoints.replicas
    ]
    shutil.rmtree(layout.directory)
    assert [config.listen_host for config in configs] == ["0.0.0.0", "0.0.0.0", "::"]
    for config in configs:
        prepare_data_directory(config)
        assert (
            bytes(PrivateKey(load_server_private_key(config)).public_key).hex() == endpoints.server_public_key
        )
        assert read_archive(config) == read_archive(configs[0]) != []


def test_keys_are_private_and_certificates_outlast_any_clock(layout):
    key_paths = list(layout.directory.rglob("*key*"))
    assert len(key_paths) == 11
    assert {stat.S_IMODE(path.stat().st_mode) for path in key_paths} == {0o600}
    for path in layout.directory.rglob(CERTIFICATE_FILE):
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        assert certificate.not_valid_before_utc < datetime.datetime.fromtimestamp(0, datetime.UTC)
        assert certificate.not_valid_after_utc.year == 9999


def test_existing_cluster_is_never_overwritten(layout):
    endpoints = load_endpoints(layout.directory)
    with pytest.raises(InputError, match="is not empty"):
        invoke_command(layout.directory, "init")
    assert load_endpoints(layout.directory) == endpoints


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--replicas", "4"], "replicas=4 must be 3 or 5"),
        (["--hosts", "a,b"], "replica_count=2 must be 3 or 5"),
        (["--hosts", "a,b,c", "--replicas", "5"], "replicas=5 differs"),
        (["--hosts", "a:80,b,c"], "host='a:80'"),
        (["--base-port", "65500"], "base_port=65500"),
        (["--gateway-workers", "0"], "gateway_worker_count=0"),
        (["--set", "policy.block_count=1"], "exceeds"),
    ],
)
def test_invalid_option_is_named_and_writes_nothing(tmp_path, arguments, message):
    with pytest.raises(InputError, match=message):
        invoke_command(tmp_path / "cluster", "init", *arguments)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--replicas", "5"], "replicas=5, but"),
        (["--set", "coordinator.time_scale=2"], "another job, with coordinator.time_scale=1"),
        ([], "on that host"),
    ],
)
def test_up_refuses_what_it_would_otherwise_ignore(layout, arguments, message):
    with pytest.raises(InputError, match=message):
        invoke_command(layout.directory, "up", *arguments)


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("fleet.online_count=150", "on that host"),
        ("fleet.online_count=151", "another job, with coordinator.min_active_agents=150;"),
        ("coordinator.min_window_rounds=2", "another job, with coordinator.min_window_rounds=3;"),
    ],
)
def test_up_keeps_the_round_size_defaults_of_an_earlier_release(tmp_path, override, message):
    directory, fleet_options = tmp_path / "cluster", ["--set", "fleet.online_count=150"]
    released_defaults = ["--set", "coordinator={min_window_rounds=3, min_accepted_count=17}"]
    invoke_command(directory, "init", "--hosts", "a.test,b.test,c.test", *fleet_options, *released_defaults)
    with pytest.raises(InputError, match=message):
        invoke_command(directory, "up", *fleet_options, "--set", override)


def test_init_writes_the_election_timeout_of_every_replica(tmp_path):
    invoke_command(
        tmp_path / "cluster", "init", "--hosts", "a.test,b.test,c.test", "--election-timeout-ms", "800"
    )
    paths = (tmp_path / "cluster").glob("*/replica.toml")
    assert [load_replica_config(path).election_timeout_ms for path in paths] == [800] * 3


def test_move_rewrites_every_file_and_keeps_settings(layout):
    path = layout.get_replica_config_path("replica-0")
    path.write_text(path.read_text().replace("election_timeout_ms = 500", "election_timeout_ms = 900"))
    path.write_text(path.read_text().replace('listen_host = "0.0.0.0"', 'listen_host = "10.0.0.1"'))
    invoke_command(layout.directory, "move", "replica-1", "--host", "new.example")
    config = load_replica_config(path)
    assert (config.replicas[1].host, config.election_timeout_ms) == ("new.example", 900)
    assert config.listen_host == "10.0.0.1"
    assert load_endpoints(layout.directory).replicas[1].host == "new.example"


@pytest.mark.cluster
def test_up_status_and_down(tmp_path):
    def run_command(name):
        command = [sys.executable, "-m", "fleetgrad", "cluster", name, "--json"]
        return json.loads(subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, check=True).stdout)

    try:
        assert run_command("up")["state"] == "ready"
        status = run_command("status")
    finally:
        stopped_replicas = run_command("down")["stopped_replicas"]
    config_paths = list_config_paths(ClusterLayout(tmp_path / "fleetgrad-cluster"))
    assert status["has_quorum"]
    assert [replica["name"] for replica in status["replicas"]] == stopped_replicas == list(config_paths)
    assert not any(map(find_supervisor, config_paths.values()))


def test_local_ports_avoid_the_ephemeral_range(tmp_path, monkeypatch):
    range_path = tmp_path / "ip_local_port_range"
    range_path.write_text("10001\t63000\n")
    monkeypatch.setattr(addresses, "_EPHEMERAL_RANGE_PATH", range_path)
    assert addresses.plan_addresses()[0].agent_udp_port > 63_000


@pytest.mark.cluster
@pytest.mark.slow
def test_copy_of_a_running_cluster_neither_starts_nor_reaches_the_original(tmp_path):
    with LocalCluster(tmp_path / "original"):
        copy = shutil.copytree(
            tmp_path / "original", tmp_path / "copy", ignore=shutil.ignore_patterns("member", "*.partial")
        )
        with pytest.raises(InputError, match="stop the original first"):
            invoke_command(copy, "up")
        for directory in (copy, copy / "administrator"):
            with pytest.raises(InputError, match="belongs to a copy of it or to its original"):
                AdminClient(directory).pause_training("meant for the copy")
        assert invoke_command(copy, "down")["stopped_replicas"] == []
        administrator_copy = shutil.copytree(copy / "administrator", tmp_path / "administrator")
        assert "operator" not in AdminClient(administrator_copy).get_status().pause_reason
        assert invoke_command(tmp_path / "original", "up")["state"] == "ready"


def test_replica_flushes_every_file_and_directory_that_its_restart_needs(layout, monkeypatch):
    synced_paths, config_path = set(), layout.get_replica_config_path("replica-0")
    prepare_data_directory(load_replica_config(config_path))
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced_paths.add(Path(f"/proc/self/fd/{descriptor}").resolve())
    )
    sync_replica_files(load_replica_config(config_path), config_path)
    assert synced_paths >= {*config_path.parent.rglob("*"), *config_path.parents}

"""Replicas prune their old rounds, answer for them from the repository, and rejoin from a pruned peer."""

import asyncio
import contextlib
import json
import shutil

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fleetgrad.bench.soak import _append_entry, _wait_for_archives
from fleetgrad.bench.soak_study.rounds import RoundGenerator
from fleetgrad.cli import repository
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.replica import load_replica_config
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient, UnavailableError
from fleetgrad.server.archiver.retention import may_prune
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.server.connections import open_commit_log
from fleetgrad.storage.archive import Archive
from tests.cluster.harness import wait_until
from tests.server.harness import JOB, run_command

A, B, C = (f"replica-{index}" for index in range(3))


def test_directory_repository_permits_no_pruning_unless_it_is_trusted(tmp_path):
    layout = create_cluster(tmp_path / "cluster", JOB, plan_addresses())
    config = load_replica_config(layout.get_replica_config_path(A))
    with contextlib.closing(Archive(config.initial_archive_path)) as archive:
        state = archive.state
    bucket_state = replace(state, repository=replace(state.repository, url="s3://bucket/prefix"))
    assert "retention_days" not in layout.get_replica_config_path(A).read_text()
    assert not may_prune(config, bucket_state)  # listed-1 (0.8.0)
    assert not may_prune(replace(config, trusts_directory_repository=True), state)
    config = replace(config, retention_days=30)
    trusting_config = replace(config, trusts_directory_repository=True)
    assert may_prune(config, bucket_state) and may_prune(trusting_config, state)
    assert not may_prune(config, state)
    assert not may_prune(trusting_config, replace(state, repository=None))
    assert not may_prune(config, replace(bucket_state, fence_reason="restored"))


def read_first_index(cluster, name):
    with contextlib.closing(Archive(cluster.configs[name].archive_path, read_only=True)) as archive:
        return archive.first_index


async def append_rounds(config, round_count):
    with contextlib.closing(Archive(config.archive_path, read_only=True)) as archive:
        rounds = RoundGenerator(archive, 0, enrolled_count=50)
        async with open_commit_log(config) as log:
            await _append_entry(log, 2, *rounds.create_enrolments())
            for _ in range(round_count):
                entry = rounds.create_round(is_paused=False)
                await _append_entry(log, rounds.state.head_index, entry)
        await _wait_for_archives([archive], rounds.state.head_index)


@pytest.mark.cluster
@pytest.mark.fault
def test_pruned_cluster_answers_for_any_time_and_replicas_rejoin(tmp_path):
    job = replace(JOB, coordinator=CoordinatorConfig(round_seconds=86_400, target_round_size=5))
    settings, directory = {"retention_days": 0, "trusts_directory_repository": True}, tmp_path / "cluster"
    with LocalCluster(directory, job, replica_settings=settings) as cluster:
        run_command(directory, "backup", "create", tmp_path / "old-backup")
        cluster.kill_replicas(C)
        asyncio.run(append_rounds(cluster.configs[A], 2100))
        wait_until(lambda: read_first_index(cluster, A) == read_first_index(cluster, B) == 1027)
        cluster.start_replica(C)  # its archive ends before the peers' first index
        cluster.wait_until_ready(timeout_seconds=120)
        cluster.kill_replicas(B)
        shutil.rmtree(cluster.configs[B].data_path)
        cluster.start_replica(B)
        cluster.wait_until_ready(timeout_seconds=120)
        assert read_first_index(cluster, B) == read_first_index(cluster, C) == 1027

        version = run_command(directory, "versions", "show", 5)
        assert len(version["submissions"]) == 5
        run_command(directory, "policy", "export", tmp_path / "policy.safetensors", "--version", 5)
        run_command(directory, "training", "rollback", 5)
        assert run_command(directory, "versions", "show")["policy_digest"] == version["policy_digest"]
        assert [row["action"] for row in run_command(directory, "training", "audit")] == [
            "rollback",
            "enrol",
            "create",
        ]
        assert run_command(directory, "versions", "verify")["is_valid"]
        for name in ("old-backup", "new-backup"):
            assert run_command(directory, "backup", "create", tmp_path / name)["version"] == 2101

        cluster.kill_replicas(A)
        cluster.start_replica(A)  # with an empty cache
        cluster.wait_until_ready(timeout_seconds=120)
        moved_path = (tmp_path / "cluster-repository").rename(tmp_path / "moved")
        with pytest.raises(UnavailableError, match="cluster-repository is unreachable"):
            AdminClient(directory, 1, A).get_version(5)
        moved_path.rename(tmp_path / "cluster-repository")

        run_command(directory, "repository", "init", tmp_path / "second")
        wait_until(lambda: (tmp_path / "second" / "completed-skips").exists())
        shutil.rmtree(tmp_path / "cluster-repository")
        assert AdminClient(directory, 30, A).get_version(5).policy_digest == version["policy_digest"]
    for config in cluster.configs.values():
        verify_archive(config.archive_path)
    options = "--recovery-key", cluster.layout.recovery_key_path
    result = CliRunner().invoke(
        repository.application, ["verify", str(tmp_path / "second"), *map(str, options), "--json"]
    )
    assert json.loads(result.stdout)["has_whole_history"]
    assert run_command(
        tmp_path / "restored", "backup", "restore", tmp_path / "second", "--take-over", *options
    )
    with LocalCluster(tmp_path / "restored"):
        assert run_command(tmp_path / "restored", "versions", "show", 5) == version

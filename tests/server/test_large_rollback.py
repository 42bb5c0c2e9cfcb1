import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from fleetgrad.coordinator.pauses import create_automatic_pause, create_planned_entry
from fleetgrad.coordinator.validation import MAX_ENTRY_BYTES
from fleetgrad.deployment.verification import verify_log
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.snapshot import PrunedHistoryError
from tests.server.operator_harness import ArchiveCluster


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Version 1 differs a little from version 0, and version 3 by more than one entry."""
    cluster = ArchiveCluster(tmp_path, monkeypatch, hidden_sizes=(512, 512), block_count=1024)
    rng, spec = np.random.default_rng(0), cluster.archive.state.spec
    cluster.change_weights()
    block_count = MAX_ENTRY_BYTES // 4 // spec.block_size
    for indexes in (range(block_count), range(block_count, 2 * block_count)):
        cluster.change_weights({i: rng.integers(0, 2**20, spec.block_size, np.int32) for i in indexes})
    deltas = cluster.archive.get_coefficients(3).compute_deltas_from(cluster.archive.get_coefficients(1))
    assert len(encode_update(deltas)) > MAX_ENTRY_BYTES
    return cluster


def test_large_rollbacks_are_stored_verified_and_restored(cluster):
    digests = [cluster.archive.get_coefficients(version).digest for version in range(4)]
    for source_version in (1, 3, 4, 5, 0, 7):
        assert cluster.run_command("training", "rollback", source_version)["version"] == len(digests)
        digests.append(digests[source_version])
    assert verify_log(AdminClient(cluster.operators[0]).iterate_entry_pages).version == 9
    backup_directory = cluster.create_backup()
    verify_archive(backup_directory / "archive.sqlite")
    for version, digest in enumerate(digests):
        with contextlib.closing(Archive(backup_directory / "archive.sqlite")) as archive:
            assert archive.get_coefficients(version).digest == digest
    cluster.run_command("training", "rollback", 1)
    cluster.restore_backup(backup_directory, "--take-over")
    assert cluster.archive.state.policy_digest == digests[1]


def test_replica_applies_a_large_rollback_without_its_source(cluster):
    """leads-1 (0.8.0): the source may be pruned, and the repository unreachable or abandoned."""

    def read_pruned_version(version):
        raise PrunedHistoryError(f"{version=} is only in the repository")

    with contextlib.closing(Archive(cluster.create_backup() / "archive.sqlite")) as archive:
        archive.policies.get_rollback_source = read_pruned_version
        cluster.run_command("training", "rollback", 1)
        cluster.run_command("training", "rollback", 3)
        archive.append_entries(cluster.archive.read_entries(archive.head_index + 1, 100))
        assert archive.get_coefficients(4).digest == cluster.archive.get_coefficients(1).digest
        assert archive.get_coefficients(5).digest == cluster.archive.get_coefficients(3).digest


def test_automatic_rollback_can_be_large(cluster):
    result = SimpleNamespace(
        rollback_version=1, requires_operator=True, optimizer_state=bytes(1024), pause_reason="loss"
    )
    cluster.append_body(create_automatic_pause(cluster.archive, result))
    cluster.append_body(create_planned_entry(cluster.archive))
    assert cluster.archive.get_coefficients(4).digest == cluster.archive.get_coefficients(1).digest

"""A restore keeps the learner's baseline, although it skips version numbers."""

from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.coordinator.entries import OperatorPause, Rollback, RollbackPlan, Step
from fleetgrad.coordinator.pauses import AUTOMATIC_PAUSE_PREFIX
from fleetgrad.learning.optimizer.state import OptimizerState, decode_optimizer_state, encode_optimizer_state
from tests.learning.harness import Fleet
from tests.server.operator_harness import ArchiveCluster

STATE = OptimizerState(4, 0, 1, 2, 1, (7, 9))


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    for version in range(1, 5):
        step = Step(version, b"", cluster.archive.state.policy_digest, encode_optimizer_state(STATE))
        cluster.append_body(Rollback(0, step))
    return cluster


def read_optimizer_state(cluster):
    return decode_optimizer_state(cluster.archive.state.optimizer_state, cluster.archive.state.version)


def test_restores_keep_the_baseline_and_count_no_skipped_versions(cluster):
    for restore_count in (1, 2):
        cluster.restore_backup(cluster.create_backup(f"backup-{restore_count}"), "--take-over")
        state, version = read_optimizer_state(cluster), cluster.archive.state.version
        assert (state[:4], state.retained_members) == (STATE[:4], STATE.retained_members)
        assert version - state.rollback_version == 3 + restore_count
        assert state.compute_safe_age(version) == 2 + restore_count


def test_restore_keeps_the_state_of_a_planned_rollback(cluster):
    planned_state = encode_optimizer_state(STATE._replace(safe_version=5, rollback_version=5))
    cluster.append_body(OperatorPause(AUTOMATIC_PAUSE_PREFIX, RollbackPlan(2, planned_state, "loss", 20)))
    cluster.restore_backup(cluster.create_backup(), "--take-over")
    version = cluster.archive.state.version
    assert read_optimizer_state(cluster)[:5] == (*STATE[:3], version, version)


def test_replayed_rollback_of_an_operator_resets_the_baseline(cluster):
    backup_directory = cluster.create_backup()
    cluster.run_command("training", "rollback", 1)
    cluster.restore_backup(backup_directory, "--take-over")
    assert cluster.archive.state.optimizer_state == b""


def test_learner_reads_no_skipped_version(cluster):
    cluster.restore_backup(cluster.create_backup(), "--take-over")
    fleet, state = Fleet(), cluster.archive.state
    fleet.versions |= dict.fromkeys([1, 2, 3, 4, state.version], fleet.versions[0])
    fleet.context = replace(
        fleet.context, parent_version=state.version, optimizer_state=state.optimizer_state
    )
    result = fleet.learner.compute_step(fleet.context, fleet.collect_batch())
    next_state = decode_optimizer_state(result.optimizer_state, state.version + 1)
    assert next_state[:2] == (5, 0) and np.any(result.delta)
    assert next_state.first_consecutive_version == state.version

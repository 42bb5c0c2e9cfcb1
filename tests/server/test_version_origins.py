"""Which weights are stable and which continue training, after any sequence of an operator's commands."""

import random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import ChainError, Round, Step
from fleetgrad.coordinator.job import Job, read_job
from fleetgrad.coordinator.manifest import encode_manifest
from fleetgrad.coordinator.pauses import create_automatic_pause, create_planned_entry
from fleetgrad.coordinator.promotion import create_resumption
from fleetgrad.coordinator.state import create_entry
from fleetgrad.coordinator.validation import validate_entry
from fleetgrad.errors import InputError
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.server.admin_client import AdminClient
from tests.server.operator_harness import ArchiveCluster


def resume_candidate(cluster):
    if resumption := create_resumption(cluster.archive):
        cluster.append_body(resumption)


def train_version(cluster):
    resume_candidate(cluster)
    state = cluster.archive.state
    deltas = {0: np.full(state.spec.block_size, 2**state.version % 1009, np.int32)}
    digest = cluster.archive.get_coefficients(state.version).add_deltas(deltas).digest
    step, window_rounds = Step(state.version + 1, encode_update(deltas), digest), 1
    window_rounds *= state.round_index == state.window.last_round
    manifest = encode_manifest([])
    cluster.append_body(Round(state.round_index, step, manifest, "", True, 0, 0, 0, window_rounds, 1.0, {}))


def update_job(cluster):
    state, job = cluster.archive.state, read_job(cluster.archive)
    action_std = 0.2 + state.head_index / 1000
    config = replace(job.config, policy=replace(job.config.policy, action_std=action_std))
    job = Job(config, replace(job.inputs, action_std=action_std))
    assert AdminClient(cluster.operators[0]).update_job(job, state.job_index).version > state.version


def roll_back_automatically(cluster, version):
    resume_candidate(cluster)
    result = SimpleNamespace(
        rollback_version=version, requires_operator=True, optimizer_state=b"", pause_reason="loss"
    )
    cluster.append_body(create_automatic_pause(cluster.archive, result))
    cluster.append_body(create_planned_entry(cluster.archive))
    cluster.run_command("training", "resume")


def get_digest(cluster, version):
    return cluster.archive.get_coefficients(version).digest


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Its `rollout promote` commits no resumption, as if the replica had failed after the first entry."""
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    for _ in range(8):
        train_version(cluster)
    return cluster


def test_job_update_during_a_promotion_keeps_the_newest_weights(cluster):
    """record-1 (0.8.0)."""
    cluster.run_command("rollout", "promote", 1)
    update_job(cluster)
    assert cluster.archive.state.policy_digest == get_digest(cluster, 8)


def test_job_update_before_the_resumption_is_invalid_but_an_existing_one_applies(cluster):
    update_job(cluster)
    body = next(cluster.archive.iterate_admin_entries()).body
    cluster.run_command("rollout", "promote", 1)
    state = cluster.archive.state
    body = replace(body, step=Step(state.version + 1, b"", state.policy_digest))
    with pytest.raises(ChainError, match="precedes the resumption"):
        validate_entry(cluster.archive, create_entry(state, body, 0.0))
    cluster.append_body(body)
    assert cluster.archive.state.policy_digest == get_digest(cluster, 1)


@pytest.mark.parametrize(("promoted_version", "rollback_version"), [(6, 10), (10, 6)])
def test_version_of_a_job_update_is_as_old_as_its_weights(cluster, promoted_version, rollback_version):
    """leads-3 (0.8.0)."""
    cluster.run_command("training", "rollback", 2)
    update_job(cluster)
    cluster.run_command("rollout", "promote", promoted_version)
    cluster.run_command("training", "rollback", rollback_version)
    assert get_digest(cluster, cluster.archive.state.stable_policy.version) == get_digest(cluster, 2)


def test_stable_policy_has_the_origin_of_a_rollback_to_a_repetition(cluster):
    """firmware-1 (0.8.0)."""
    cluster.run_command("rollout", "promote", 2)
    first_stable_version = cluster.archive.state.stable_policy.version
    train_version(cluster)
    train_version(cluster)
    cluster.run_command("rollout", "promote", cluster.archive.state.version)
    cluster.run_command("training", "rollback", first_stable_version)
    cluster.run_command("training", "rollback", 6)
    assert get_digest(cluster, cluster.archive.state.stable_policy.version) == get_digest(cluster, 2)


def test_delayed_rollback_does_not_replace_a_later_promotion(cluster):
    """leads-4 (0.8.0)."""
    old_request = cluster.interrupt_command("training", "rollback", 2, is_committed=False)
    new_request = cluster.interrupt_command("training", "rollback", 7, is_committed=False)
    cluster.run_command("rollout", "promote", 6)
    with pytest.raises(InputError, match="would undo the concurrent promote"):
        cluster.answer_request(old_request)
    cluster.answer_request(new_request)
    assert cluster.archive.state.policy_digest == get_digest(cluster, 7)
    assert get_digest(cluster, cluster.archive.state.stable_policy.version) == get_digest(cluster, 6)


@pytest.mark.parametrize("seed", range(6))
def test_stable_and_training_weights_follow_the_manual(cluster, seed):
    """The model orders weights by the first version with their digest."""
    rng, stable_digest, training_digest = random.Random(seed), None, get_digest(cluster, 8)
    for _ in range(20):
        digests = [get_digest(cluster, version) for version in range(cluster.archive.state.version + 1)]
        version = rng.randrange(len(digests))
        match rng.choice(["train", "update", "promote", "promote", "rollback", "automatic"]):
            case "train":
                train_version(cluster)
                training_digest = cluster.archive.state.policy_digest
            case "update":
                update_job(cluster)
            case "promote":
                cluster.run_command("rollout", "promote", version)
                stable_digest = digests[version]
            case kind:
                if kind == "rollback":
                    cluster.run_command("training", "rollback", version)
                else:
                    roll_back_automatically(cluster, version)
                training_digest = digests[version]
                stable_digest = stable_digest and min(stable_digest, training_digest, key=digests.index)
        state = cluster.archive.state
        training_version = state.version if state.candidate_version is None else state.candidate_version
        assert get_digest(cluster, training_version) == training_digest
        assert (state.stable_policy and get_digest(cluster, state.stable_policy.version)) == stable_digest

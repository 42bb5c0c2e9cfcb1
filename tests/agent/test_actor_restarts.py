"""clients-1 (0.8.0): an `Actor` that restarts between episodes continues its batch."""

import errno
import math
from dataclasses import replace
from itertools import count

import numpy as np
import pytest

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.batch import Batch
from fleetgrad.agent.store import FileStore
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.protocol.messages import DeviceFault
from tests.agent.test_actor import BASIS, OBSERVATION, SPEC, create_policy, get_deployed_action, run_episode

POLICY = create_policy(1)


def create_actor(directory, basis=BASIS, episode_count=2):
    actor = Actor(basis, episode_count)
    actor.source.state_directory = directory
    return actor


def save_complete_batch(directory):
    for reward in (1.0, 2.0):
        run_episode(create_actor(directory), POLICY, [reward] * 3)


def take_gradient_after_restart(directory, policy=POLICY):
    actor = create_actor(directory)
    actor.select_action(policy, OBSERVATION)
    return actor.source.provide_gradient(None)


@pytest.mark.parametrize("unpermitted_step_count", [0, 2])
def test_actor_that_restarts_for_each_episode_computes_a_gradient(tmp_path, unpermitted_step_count):
    gradients = []
    for index in range(8):
        actor = create_actor(tmp_path)
        for _ in range(unpermitted_step_count):
            assert actor.select_action(replace(POLICY, may_act=False), OBSERVATION) is None
            actor.record_reward(0.0)
        run_episode(actor, create_policy(1 + index), [1.0, 2.0, index])
        gradients.append(actor.source.provide_gradient(None))
    assert [gradient and gradient.policy.version for gradient in gradients[1::2]] == [1, 3, 5, 7]
    assert gradients[::2] == [None] * 4


@pytest.mark.parametrize("spec", [SPEC, replace(SPEC, action_kind="discrete", action_size=3)])
def test_restarts_do_not_change_the_gradient(tmp_path, spec):
    basis, policy, results = BlockBasis(spec), create_policy(1, spec), []
    for directory in (None, tmp_path):
        actor = create_actor(directory, basis, 3)
        for seed in range(3):
            actor._rng = np.random.default_rng(seed)
            run_episode(actor, policy, [1.0, seed, 3.0 * seed])
            actor = create_actor(directory, basis, 3) if directory else actor
        actor.select_action(policy, OBSERVATION)
        results.append(actor.source.provide_gradient(None).values)
    assert results[0].any()
    np.testing.assert_array_equal(*results)


def test_restarted_actor_explores_under_the_installed_policy(tmp_path):
    basis = BlockBasis(replace(SPEC, action_std=1e-6))
    run_episode(create_actor(tmp_path, basis), POLICY, [1.0])
    (action,) = run_episode(create_actor(tmp_path, basis), policy := create_policy(2), [1.0])
    errors = [np.abs(action - get_deployed_action(each)).max() for each in (policy, POLICY)]
    assert errors[0] < 1e-4 < errors[1]


def test_saved_gradient_is_provided_once(tmp_path):
    save_complete_batch(tmp_path)
    assert [take_gradient_after_restart(tmp_path) is None for _ in range(3)] == [False, True, True]


def test_saved_gradient_is_withheld_until_its_batch_can_be_deleted(tmp_path, monkeypatch):
    def refuse_write(*_):
        raise OSError(errno.EROFS, "read-only")

    save_complete_batch(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(FileStore, "write", refuse_write)
        assert take_gradient_after_restart(tmp_path) is None
        actor = create_actor(tmp_path)
        for reward in (1.0, 2.0):
            run_episode(actor, create_policy(2), [reward])
        assert actor.source.provide_gradient(None).policy.version == 2  # it has no saved copy
    assert take_gradient_after_restart(tmp_path).policy.version == 1


@pytest.mark.parametrize("episode_count", [1, 2])
@pytest.mark.parametrize(
    "changes", [{"min_valid_version": 2}, {"server_public_key": b"other"}, {"version": 0}]
)
def test_saved_episodes_of_an_invalid_version_are_discarded(tmp_path, episode_count, changes):
    for reward in range(episode_count):
        run_episode(create_actor(tmp_path), POLICY, [reward])
    run_episode(actor := create_actor(tmp_path), replace(create_policy(2), **changes), [1.0])
    assert actor.source.provide_gradient(None) is None


def test_check_of_the_inputs_continues_after_a_restart(tmp_path):
    for _ in range(8):
        run_episode(actor := create_actor(tmp_path), POLICY, [math.nan, *[1.0] * 9])
    assert actor.source.fault == DeviceFault.INVALID_REWARD


@pytest.mark.parametrize("name", ["batch", "complete-batch"])
def test_damaged_file_only_loses_its_episodes(tmp_path, name):
    (tmp_path / name).write_bytes(b"damaged")
    save_complete_batch(tmp_path)
    assert take_gradient_after_restart(tmp_path) is not None


@pytest.mark.parametrize("disk_state", ["full", "read_only", "intermittent"])
@pytest.mark.parametrize("seed", range(5))
def test_no_episode_enters_two_gradients(tmp_path, monkeypatch, disk_state, seed):
    """t-devices-2. Each episode has a unique reward, and a gradient's values list those of its batch."""
    rng, write_document, rewards = np.random.default_rng(seed), FileStore.write, count()

    def write_or_fail(store, name, document):
        if {"full": bool(document), "read_only": True, "intermittent": rng.random() < 0.4}[disk_state]:
            raise OSError(errno.EIO, disk_state)
        write_document(store, name, document)

    monkeypatch.setattr(Batch, "compute_gradient", lambda batch, *_: [x[0].reward for x in batch.episodes])
    for _ in range(2):
        run_episode(actor := create_actor(tmp_path, episode_count=3), POLICY, [next(rewards)])
    monkeypatch.setattr(FileStore, "write", write_or_fail)
    provided_rewards = []
    for index in range(120):
        if index == 100:
            monkeypatch.setattr(FileStore, "write", write_document)
        if rng.random() < 0.3:
            actor = create_actor(tmp_path, episode_count=3)
        run_episode(actor, POLICY, [next(rewards)])
        if rng.random() < 0.7 and (gradient := actor.source.provide_gradient(None)):
            provided_rewards += gradient.values
    assert len(provided_rewards) == len(set(provided_rewards))
    assert min(provided_rewards) < 90  # the disk's faults do not prevent all gradients

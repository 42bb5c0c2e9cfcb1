"""How `Actor` applies and saves its `ReturnCheck`."""

import itertools
import math
from dataclasses import replace

import pytest

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.protocol.messages import DeviceActivity, DeviceFault
from tests.agent.harness import SMALL_SPEC, Controller, World
from tests.agent.returns import create_returns, run_check
from tests.agent.test_actor import BASIS, OBSERVATION, create_policy

POLICY = create_policy(1)


@pytest.fixture(autouse=True)
def fix_seed(monkeypatch):
    monkeypatch.setattr("secrets.randbits", lambda _: 0)


def run_episodes(
    actor, returns, policy=POLICY, step_counts=(1,), missing_observations=(), missing_rewards=()
):
    """Divide each (fallback, policy) return among the steps. Return 1 where the policy acted."""
    decisions = []
    for alternatives, step_count in zip(returns, itertools.cycle(step_counts)):
        for step_index in range(step_count):
            observation = OBSERVATION * (math.nan if step_index in missing_observations else 1)
            has_action = int(actor.select_action(policy, observation) is not None)
            if not {step_index, step_index - step_count} & set(missing_rewards):
                actor.record_reward(alternatives[has_action] / step_count)
        actor.end_episode()
        decisions.append(has_action)
    return decisions


@pytest.mark.parametrize("may_act_at_first", [True, False])
def test_actor_refuses_a_harmful_policy_until_pairs_show_its_repair(may_act_at_first):
    actor = Actor(BASIS, 4)
    run_episodes(actor, create_returns(-10, -7, 20), replace(POLICY, may_act=may_act_at_first))
    assert actor.source.activity == (
        DeviceActivity.LATEST_VERSION if may_act_at_first else DeviceActivity.OFF
    )
    assert sum(run_episodes(actor, create_returns(-10, -30, 43))) == 7
    assert actor.source.activity == DeviceActivity.REFUSING
    assert sum(run_episodes(actor, create_returns(-10, -7, 70))[50:]) >= 19


def test_runtime_keeps_the_verdict_in_its_state_directory(tmp_path):
    identity, decisions = Controller(World(SMALL_SPEC)).agent.identity, []
    for policy_return in (-7, -30, -30):
        actor = Actor(BASIS, 0)
        runtime = AgentRuntime(identity, tmp_path, BlockBasis(identity.spec), actor.source)
        with runtime._resources:  # without the runtime's thread, which would send requests
            decisions.append(sum(run_episodes(actor, create_returns(-10, policy_return, 20))))
    assert decisions == [20, 7, 0]


def test_harmful_policy_is_refused_although_each_episode_starts_without_permission(tmp_path):
    decisions = []
    for alternatives in create_returns(-10, -30, 90):
        actor = Actor(BASIS, 4)
        actor.source.state_directory = tmp_path
        assert actor.select_action(replace(POLICY, may_act=False), OBSERVATION) is None
        actor.record_reward(-1.0)
        decisions += run_episodes(actor, [alternatives])
    assert sum(decisions[70:]) <= 1


def test_restart_after_every_episode_changes_no_decision(tmp_path):
    returns, decisions = [*create_returns(-10, -7, 20), *create_returns(-10, -30, 50)], []
    for alternatives in returns:
        actor = Actor(BASIS, 0)
        actor.source.state_directory = tmp_path
        decisions += run_episodes(actor, [alternatives])
    assert decisions == run_check(returns)


@pytest.mark.parametrize("damage", [lambda path: path.write_bytes(b"damaged"), lambda path: path.mkdir()])
def test_unreadable_or_unwritable_file_does_not_end_the_check(tmp_path, damage):
    damage(tmp_path / "return-check")
    actor, returns = Actor(BASIS, 0), create_returns(-10, -30, 60)
    actor.source.state_directory = tmp_path
    assert run_episodes(actor, returns) == run_check(returns)


def test_batch_continues_after_a_pair_without_the_reward_of_the_fallback():
    actor = Actor(BASIS, 50)
    assert sum(run_episodes(actor, [(-10, 0)] * 51)) == 50
    assert not actor.source.provide_gradient(None).values.any()


@pytest.mark.parametrize("missing_observations", [[0], [0, 1, 2, 3]], ids=str)
def test_missing_observations_neither_prolong_the_pairs_nor_hide_harm(missing_observations):
    actor, options = Actor(BASIS, 0), {"step_counts": [8], "missing_observations": missing_observations}
    run_episodes(actor, create_returns(-10, -7, 40), **options)
    assert sum(run_episodes(actor, create_returns(-30, -20, 133), **options)) >= 121
    assert sum(run_episodes(actor, create_returns(-30, -50, 83), **options)) <= 11


@pytest.mark.parametrize("step_counts", [(6,), range(6, 13)], ids=["fixed", "variable"])
@pytest.mark.parametrize("missing_index", [2, -1])
def test_reward_that_every_episode_lacks_does_not_disable_the_check(missing_index, step_counts):
    actor, options = Actor(BASIS, 0), {"step_counts": step_counts, "missing_rewards": [missing_index]}
    assert all(run_episodes(actor, create_returns(-10, -7, 20), **options))
    assert sum(run_episodes(actor, create_returns(-10, -30, 80), **options)[40:]) <= 2
    assert sum(run_episodes(actor, create_returns(-10, -7, 102), **options)[60:]) >= 40


@pytest.mark.parametrize("step_count", [24, 1])
def test_reward_that_every_episode_lacks_is_a_fault_until_its_repair(step_count):
    actor, faults = Actor(BASIS, 4), []
    for alternatives in create_returns(-10, -7, 10):
        run_episodes(actor, [alternatives], step_counts=[step_count], missing_rewards=[-1])
        faults.append(actor.source.fault)
    assert faults == [DeviceFault.NONE] * 7 + [DeviceFault.INVALID_REWARD] * 3
    assert not actor.source.has_gradient(1)
    run_episodes(actor, create_returns(-10, -7, 8))
    assert (actor.source.fault, actor.source.has_gradient(1)) == (DeviceFault.NONE, True)


def test_policy_without_rewards_is_refused_and_reported_until_it_wins_pairs():
    actor = Actor(BASIS, 0)
    assert run_episodes(actor, create_returns(-10, math.nan, 24)) == [1] * 16 + [0] * 8
    assert actor.source.fault == DeviceFault.INVALID_REWARD
    assert sum(run_episodes(actor, create_returns(-10, -7, 60))[30:]) >= 29
    assert actor.source.fault == DeviceFault.NONE

"""Acting on a building: recorded episodes, comfort limits, the occupant and the fallback."""

import math
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.input_check import InputCheck
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.thermostat import Thermostat
from fleetgrad.errors import InputError
from fleetgrad.estimation.estimator import compute_full_gradient
from fleetgrad.estimation.trajectories import Trajectories
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.network import select_actions
from fleetgrad.protocol.messages import DeviceFault
from tests.agent.harness import SMALL_SPEC

SPEC = replace(SMALL_SPEC, action_std=0.02)  # small enough that no sample is clipped
BASIS = BlockBasis(SPEC)
OBSERVATION = np.array([0.5, -1.0, 0.25])
THERMOSTAT = Thermostat(preferred_temperature=24.0, min_setpoint=22.0, max_setpoint=27.0)


def create_policy(version, spec=SPEC):
    deltas = {0: np.random.default_rng(version).integers(-9, 10, spec.block_size)}
    return Policy(version, Coefficients(spec.block_size).add_deltas(deltas))


def get_deployed_action(policy):
    return select_actions(SPEC, BASIS.reconstruct(policy.coefficients), OBSERVATION[None])[0]


def run_episode(actor, policy, rewards):
    actions = []
    for reward in rewards:
        actions.append(actor.select_action(policy, OBSERVATION))
        actor.record_reward(reward)
    actor.end_episode()
    return actions


@pytest.mark.parametrize("spec", [SPEC, replace(SPEC, action_kind="discrete", action_size=3)])
def test_gradient_is_that_of_the_recorded_episodes_under_the_first_policy(spec):
    basis, policy = BlockBasis(spec), create_policy(1, spec)
    actor = Actor(basis, episode_count=2, discount=0.9)
    first_actions = run_episode(actor, policy, [1.0, 2.0, 3.0])
    assert actor.source.provide_gradient(None) is None
    second_actions = run_episode(actor, create_policy(2, spec), [-1.0, 5.0])
    episodes = Trajectories(
        np.tile(OBSERVATION.astype(np.float32), (2, 3, 1)),
        np.array([first_actions, [*second_actions, second_actions[0]]]),
        np.array([[1.0, 2.0, 3.0], [-1.0, 5.0, 0.0]]),
        np.array([[True] * 3, [True, True, False]]),
    )
    expected = compute_full_gradient(spec, basis.reconstruct(policy.coefficients), episodes, discount=0.9)
    gradient = actor.source.provide_gradient(None)
    assert gradient.policy is policy
    np.testing.assert_allclose(gradient.values, expected, rtol=1e-4, atol=1e-4)
    assert np.abs(expected).max() > 0.01
    assert actor.source.provide_gradient(None) is None


def test_exploration_stops_while_a_gradient_of_the_installed_policy_waits():
    actor, policy = Actor(BASIS, 2, 1.0), create_policy(1)
    for reward in (1.0, 2.0):
        assert run_episode(actor, policy, [reward]) != get_deployed_action(policy)
    assert run_episode(actor, policy, [1.0]) == get_deployed_action(policy)
    assert run_episode(actor, create_policy(2), [1.0]) != get_deployed_action(create_policy(2))


def test_actor_without_episodes_always_deploys_the_latest_policy():
    actor = Actor(BASIS, 0, 1.0)
    for policy in map(create_policy, range(3)):
        assert actor.select_action(policy, OBSERVATION) == get_deployed_action(policy)
    actor.end_episode()
    assert actor.source.provide_gradient(None) is None


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf, 1e300])
def test_invalid_observation_gives_the_fallback_and_its_episode_is_left_out(value):
    actor, policy = Actor(BASIS, 3, 1.0), create_policy(1)
    run_episode(actor, policy, [1.0])
    action = actor.select_action(policy, np.array([0.0, value, 0.0]))
    actor.record_reward(1.0)
    assert THERMOSTAT.choose_setpoint(action) == (24.0, "fallback")
    assert np.isfinite(run_episode(actor, policy, [2.0])).all()
    run_episode(actor, policy, [3.0])
    values = actor.source.provide_gradient(None).values
    assert np.isfinite(values).all() and values.any()


def test_episodes_without_valid_rewards_give_no_gradient_and_do_not_hold_the_policy():
    actor, policy = Actor(BASIS, 3, 1.0), create_policy(1)
    run_episode(actor, policy, [1.0])
    run_episode(actor, policy, [math.inf])
    actor.select_action(policy, OBSERVATION)
    actor.end_episode()
    actor.end_episode()
    assert actor.source.provide_gradient(None) is None
    for reward in (1.0, 2.0, 3.0):
        run_episode(actor, create_policy(2), [reward])
    assert actor.source.provide_gradient(None).policy.version == 2


def test_policy_that_arrives_during_an_episode_is_deployed_but_not_recorded():
    actor, policy = Actor(BASIS, 2, 1.0), create_policy(1)
    assert THERMOSTAT.choose_setpoint(actor.select_action(None, OBSERVATION)) == (24.0, "fallback")
    assert run_episode(actor, policy, [1.0]) == get_deployed_action(policy)
    run_episode(actor, policy, [2.0])
    assert actor.source.provide_gradient(None) is None


@given(st.floats())
def test_no_action_leaves_the_comfort_limits(action):
    assert 22.0 <= THERMOSTAT.choose_setpoint(np.array([action])).temperature <= 27.0


@pytest.mark.parametrize(
    ("action", "occupant_setpoint", "expected"),
    [
        (0.5, None, (26.5, "policy")),
        (1.0, None, (27.0, "comfort_limit")),
        (-1.0, None, (22.0, "comfort_limit")),
        (math.nan, None, (24.0, "fallback")),
        (1.0, 19.0, (19.0, "occupant")),
        (0.5, math.nan, (26.5, "policy")),
    ],
)
def test_occupant_precedes_limits_and_limits_precede_the_policy(action, occupant_setpoint, expected):
    assert THERMOSTAT.choose_setpoint(np.array([action]), occupant_setpoint) == expected


def test_invalid_settings_are_refused():
    for temperatures in [(24, 25, 27), (24, 22, math.inf), (math.nan, 22, 27)]:
        with pytest.raises(InputError, match="min_setpoint <= preferred_temperature"):
            Thermostat(*temperatures)
    with pytest.raises(InputError, match="episode_count=1"):
        Actor(BASIS, 1, 1.0)
    with pytest.raises(InputError, match=r"shape \(2,\), expected \(3,\)"):
        Actor(BASIS, 2, 1.0).select_action(None, np.zeros(2))


def test_fault_discards_the_batch_even_if_it_ends_before_the_batch(monkeypatch):
    faults = [DeviceFault.INVALID_SENSOR, *[DeviceFault.NONE] * 3]
    monkeypatch.setattr(InputCheck, "end_episode", lambda _: faults.pop(0))
    actor, has_gradients = Actor(BASIS, 3), []
    for reward in range(4):
        run_episode(actor, create_policy(1), [reward] * 100)
        has_gradients.append(actor.source.has_gradient(1))
    assert has_gradients == [False, False, False, True]


@pytest.mark.parametrize("episode_count", [1, 2])
def test_same_version_of_another_cluster_replaces_the_policy_and_its_gradient(episode_count):
    actor, other_policy = Actor(BASIS, 2), replace(create_policy(2), version=1, server_public_key=b"other")
    for index in range(episode_count):
        run_episode(actor, create_policy(1), [index, 1])
    run_episode(actor, other_policy, [0, 1])
    assert not actor.source.has_gradient(1)
    run_episode(actor, other_policy, [1, 1])
    assert actor.source.provide_gradient(None).policy is other_policy

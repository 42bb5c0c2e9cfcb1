import gc

import gymnasium
import numpy as np
import pytest
from gymnasium.utils.env_checker import check_env

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.files import convert_table
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError

INDEXES = np.arange(6)


class EchoEnvironment(gymnasium.Env):
    """Observes its constructor's argument, and earns its action."""

    observation_space = gymnasium.spaces.Box(0, 10, (1,))
    action_space = gymnasium.spaces.Box(2, 6, (1,))

    def __init__(self, value=0.0):
        self.observation = np.float32([value])

    def reset(self, *, seed=None, options=None):
        return self.observation, {}

    def step(self, action):
        return self.observation, action[0], False, False, {}


gymnasium.register("Echo-v0", EchoEnvironment, max_episode_steps=3)


def create_from_table(**table):
    return create_task(convert_table(table, EnvironmentConfig, "test"))


def test_registered_building_passes_the_gymnasium_checker():
    environment = gymnasium.make(
        "fleetgrad.envs.building_environment:fleetgrad/Building-v0", member_index=7, render_mode=None
    )
    check_env(environment.unwrapped)
    nameplates = [environment.reset(seed=seed)[0][-4:] for seed in (0, 1)]
    np.testing.assert_array_equal(*nameplates)
    assert [environment.step(np.zeros(1, np.float32))[2] for _ in range(24)] == [False] * 23 + [True]


def test_cartpole_rows_finish_independently_and_repeat_on_reused_instances():
    task = create_from_table(name="CartPole-v1")
    assert (task.action_kind, task.action_size, task.horizon) == ("discrete", 2, 500)

    def run_episodes(indexes):
        episodes = task.start_episodes("fleet", indexes, indexes)
        returns = 0
        for _ in range(task.horizon):
            observations = episodes.get_observations()
            is_falling_right = observations[:, 2] + observations[:, 3] > 0
            rewards, finished = episodes.step((is_falling_right & (indexes > 0)).astype(int))
            returns += rewards
        assert finished.all()
        return returns, observations

    returns, observations = run_episodes(INDEXES)
    assert returns[0] < 12
    assert (returns[1:] > 200).all()
    np.testing.assert_array_equal(run_episodes(INDEXES[::-1])[1], observations[::-1])


def test_box_actions_and_observations_are_scaled_by_their_bounds():
    task = create_from_table(name="Echo-v0", options={"value": 7.5})
    episodes = task.start_episodes("fleet", INDEXES[:3], INDEXES[:3])
    assert episodes.get_observations().tolist() == [[0.5]] * 3
    assert episodes.step(np.array([[-1.0], [0.5], [1.0]]))[0].tolist() == [2, 5, 6]
    assert task.compute_baseline_returns(INDEXES, INDEXES)["thermostat"].tolist() == [18] * 6


def test_member_options_fix_each_members_dynamics_and_simulator_options_override_them():
    task = create_from_table(
        name="Echo-v0",
        member_options={"value": [3, 4]},
        simulator_options={"value": 9},
        observation_offset=[0],
        observation_scale=[1],
    )
    first, second = (task.start_episodes("fleet", INDEXES, INDEXES + i).get_observations() for i in (0, 1))
    np.testing.assert_array_equal(first, second)
    assert len(np.unique(first)) == 6
    assert ((first >= 3) & (first <= 4)).all()
    assert (task.start_episodes("simulator", INDEXES, INDEXES).get_observations() == 9).all()


def test_discrete_observations_are_one_hot():
    observations = create_from_table(name="FrozenLake-v1").start_episodes("fleet", INDEXES, INDEXES)
    assert observations.get_observations()[0].tolist() == [1] + [-1] * 15


def test_import_path_may_return_a_task():
    config = EnvironmentConfig(
        name="fleetgrad.envs.buildings.task:BuildingTask", options={"config": EnvironmentConfig()}
    )
    assert create_task(config).horizon == 24


def test_non_finite_observation_is_reported():
    task = create_from_table(name="Echo-v0", options={"value": float("nan")})
    with pytest.raises(InputError, match="non-finite observation at step=0"):
        task.start_episodes("fleet", INDEXES, INDEXES).get_observations()


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"name": "Missing-v0"}, "cannot create the environment name='Missing-v0'"),
        ({"name": "missing.module:create"}, "cannot import"),
        ({"name": "builtins:dict"}, "returned dict"),
        ({"name": "Echo-v0", "options": {"size": 1}}, "unexpected keyword argument 'size'"),
        ({"name": "Echo-v0", "simulator_options": {"size": 1}}, "unexpected keyword argument 'size'"),
        ({"name": "Echo-v0", "observation_scale": [1, 2]}, "observation_scale has 2 values"),
        ({"name": "gymnasium.envs.classic_control:CartPoleEnv"}, "set environment.horizon"),
        ({"name": "Echo-v0", "reward": {"event_charge": 2}}, "reward does not apply"),
        ({"horizon": 48}, "horizon does not apply"),
    ],
)
def test_invalid_environment_names_the_cause(table, message):
    with pytest.raises(InputError, match=message):
        create_from_table(**table)


def test_action_bounds_whose_range_overflows_are_refused(monkeypatch):
    bound = np.finfo(np.float32).max
    monkeypatch.setattr(EchoEnvironment, "action_space", gymnasium.spaces.Box(-bound, bound, (1,)))
    with pytest.raises(InputError, match="bounded float Box"):
        create_from_table(name="Echo-v0")


def run_one_step(monkeypatch, step_result):
    monkeypatch.setattr(EchoEnvironment, "step", lambda self, action: step_result)
    episodes = create_from_table(name="Echo-v0").start_episodes("fleet", INDEXES, INDEXES)
    return episodes.step(np.zeros((len(INDEXES), 1)))[0]


def test_reward_may_be_an_array_of_one_value(monkeypatch):
    rewards = run_one_step(monkeypatch, (np.ones(1), np.array([2.5]), False, False, {}))
    np.testing.assert_array_equal(rewards, 2.5)


@pytest.mark.parametrize(
    ("step_result", "expected_message"),
    [
        ((np.ones(2), 0.0, False, False, {}), "observation has 2 values; expected 1"),
        ((np.ones(1), np.ones(2), False, False, {}), "reward has 2 values; expected 1"),
    ],
)
def test_step_result_of_another_size_is_refused(monkeypatch, step_result, expected_message):
    with pytest.raises(InputError, match=expected_message):
        run_one_step(monkeypatch, step_result)


def test_step_result_of_the_old_gym_interface_is_refused(monkeypatch):
    monkeypatch.setattr(EchoEnvironment, "step", lambda self, action: (np.ones(1), 0.0, False, {}))
    monkeypatch.setattr(gymnasium, "EchoEnvironment", EchoEnvironment, raising=False)
    with pytest.raises(InputError, match="expected a tuple of 5 values"):
        create_from_table(name="gymnasium:EchoEnvironment", horizon=3)


class MeterEnvironment(EchoEnvironment):
    """Observes a value from 0 to `limit`, and declares the given bounds."""

    def __init__(self, low, high, limit):
        self.observation_space = gymnasium.spaces.Box(low, high, (1,))
        self.limit = limit

    def reset(self, *, seed=None, options=None):
        self.observation = np.random.default_rng(seed).uniform(0, self.limit, 1)
        return self.observation, {}


gymnasium.register("Meter-v0", MeterEnvironment, max_episode_steps=3)
gymnasium.register("Normalized-v0", lambda: gymnasium.wrappers.NormalizeObservation(EchoEnvironment()))


@pytest.mark.parametrize(
    ("bound", "limit", "expected_scale"),
    [(80, 80, 80), (80, 17, 10), (80, 0.1, 5), (1, 0.1, 0.5), (0.25, 0.01, 0.25)],
)
def test_loose_bound_is_narrowed_towards_the_sampled_values(bound, limit, expected_scale):
    task = create_from_table(name="Meter-v0", options={"low": -bound, "high": bound, "limit": limit})
    assert task.observation_schema["observation_0"][1:] == (0, expected_scale)


def test_large_bound_gives_the_scale_only_if_values_are_of_its_order():
    def get_scaling(low, high, limit):
        task = create_from_table(name="Meter-v0", options={"low": low, "high": high, "limit": limit})
        return task.observation_schema["observation_0"][1:]

    assert get_scaling(0, 4e6, 4e6) == (2e6, 2e6)
    assert get_scaling(0, 1e8, 3) == (0, 1)
    for bound in (1e8, np.inf):
        with pytest.raises(InputError, match=r"observation 0 reaches .* observation_scale"):
            get_scaling(-bound, bound, 5e4)


class CounterEnvironment(EchoEnvironment):
    observation_space = gymnasium.spaces.Box(0, np.inf, (1,))

    def step(self, action):
        self.observation = self.observation + 0.25
        return super().step(action)


def test_observation_that_grows_late_in_the_episode_needs_a_scale():
    with pytest.raises(InputError, match="observation 0 reaches 150"):
        create_from_table(name=f"{__name__}:CounterEnvironment", horizon=600)


def test_wrapper_with_running_statistics_is_refused():
    with pytest.raises(InputError, match="NormalizeObservation are not saved"):
        create_from_table(name="Normalized-v0", horizon=3)


@pytest.mark.parametrize(
    ("attribute", "value", "message"),
    [
        ("action_space", [EchoEnvironment.action_space], "action_space is a list"),
        ("reset", lambda self: None, r"expected reset\(self, \*, seed=None"),
        ("reset", lambda self, seed: ({"a": 1}, {}), "cannot convert observation"),
    ],
)
def test_other_interface_than_gymnasiums_is_refused(monkeypatch, attribute, value, message):
    monkeypatch.setattr(EchoEnvironment, attribute, value)
    monkeypatch.setattr(gymnasium, "EchoEnvironment", EchoEnvironment, raising=False)
    with pytest.raises(InputError, match=message):
        create_from_table(name="gymnasium:EchoEnvironment", horizon=3).start_episodes(
            "fleet", INDEXES, INDEXES
        )


@pytest.mark.parametrize(("member_options", "created_count"), [({}, 8), ({"value": [1, 2]}, 17)])
def test_every_instance_is_closed_once(monkeypatch, member_options, created_count):
    gc.collect()
    closed = []
    monkeypatch.setattr(EchoEnvironment, "close", lambda self: closed.append(self))
    create_from_table(name="Echo-v0", member_options=member_options).start_episodes("fleet", INDEXES, INDEXES)
    for _ in range(2):
        gc.collect()
    assert len(closed) == len(set(closed)) == created_count

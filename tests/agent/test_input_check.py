"""The faults that an `Actor` finds in its own inputs."""

import math

import numpy as np
import pytest

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.input_check import InputCheck
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.job_inputs import capture_job
from fleetgrad.estimation.building_model.observations import HOME_OBSERVATION_SCHEMA
from fleetgrad.learning.imitation import create_initial_coefficients
from fleetgrad.protocol.messages import DeviceFault
from tests.agent.faulty_buildings import run_day


@pytest.fixture(scope="module")
def run_days():
    policy_config = PolicyConfig(hidden_sizes=(16,), block_count=4)
    job = capture_job(JobConfig(policy=policy_config, environment=EnvironmentConfig(heating=True)))
    policy = Policy(0, create_initial_coefficients(job.config.policy, job.basis, job.task))

    def run(member_index, fault_name=None, alter_action=None, actor=None):
        actor = actor or Actor(job.basis, 4)
        for day_index in range(4):
            run_day(job.task, actor, policy, member_index, day_index, fault_name, alter_action)
        return actor

    return run


@pytest.mark.parametrize(
    ("fault_name", "expected"),
    [
        ("fahrenheit_sensor", DeviceFault.INVALID_SENSOR),
        ("nan_sensor", DeviceFault.INVALID_SENSOR),
        ("stuck_sensor", DeviceFault.STUCK_SENSOR),
        ("stuck_actuator", DeviceFault.STUCK_ACTUATOR),
        ("negated_reward", DeviceFault.INVALID_REWARD),
    ],
)
def test_fault_withholds_gradients_until_its_repair(run_days, fault_name, expected):
    actor = run_days(0, fault_name)
    assert (actor.source.fault, actor.source.has_gradient(0)) == (expected, False)
    run_days(0, actor=actor)
    assert (actor.source.fault, actor.source.has_gradient(0)) == (DeviceFault.NONE, True)


@pytest.mark.parametrize(
    "alter_action",
    [None, lambda hour, action: -0.2 if 17 <= hour < 22 else action, lambda _, a: np.clip(a, -0.2, 0.4)],
    ids=["unaltered", "evening_override", "comfort_limits"],
)
def test_working_building_has_no_fault(run_days, alter_action):
    assert {run_days(index, None, alter_action).source.fault for index in range(8)} == {DeviceFault.NONE}


@pytest.mark.parametrize(
    ("value", "reward", "expected"),
    [
        (50.0, 1.0, DeviceFault.NONE),
        (math.inf, math.nan, DeviceFault.INVALID_SENSOR),
        (0.0, math.nan, DeviceFault.INVALID_REWARD),
    ],
)
def test_other_plant_with_the_observation_size_of_a_building_need_only_be_finite(value, reward, expected):
    check = InputCheck()
    for _ in range(100):
        check.record_step(np.full(27, value), np.zeros(1))
        check.record_reward(reward)
    assert check.end_episode() == expected


@pytest.mark.parametrize(("furnace", "expected"), [(0, DeviceFault.NONE), (1, DeviceFault.STUCK_ACTUATOR)])
def test_cold_idle_home_has_a_fault_only_if_it_can_heat(furnace, expected):
    check = InputCheck()
    values = {"indoor_temperature": 5, "hour_cosine": 1, "heating": 1, "furnace": furnace}
    observation = [(values.get(name, 0) - f.offset) / f.scale for name, f in HOME_OBSERVATION_SCHEMA.items()]
    for _ in range(24):
        check.record_step(np.array(observation), np.zeros(1))
    assert check.end_episode() == expected


def test_one_invalid_observation_does_not_hide_invalid_rewards():
    check = InputCheck()
    for index in range(96):
        check.record_step(np.full(3, math.nan if index == 50 else 0.0), np.zeros(1))
        check.record_reward(math.nan)
    assert check.end_episode() == DeviceFault.INVALID_REWARD

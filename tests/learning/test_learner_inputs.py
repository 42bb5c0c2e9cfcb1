"""Version 0 and each step depend on the job's simulator, and not on the true fleet or a replica's memory."""

from pathlib import Path

import gymnasium
import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fleetgrad.config.environment import EnvironmentConfig, SimulatorConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.config.scenario import JobConfig, load_scenario
from fleetgrad.coordinator.genesis import create_genesis
from fleetgrad.coordinator.job import Job, JobInputs
from fleetgrad.coordinator.job_inputs import capture_job, capture_job_update, load_job
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.description import describe_task
from fleetgrad.envs.factory import create_task
from fleetgrad.learning.factory import create_learner
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.harness import Fleet

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


class DriftEnvironment(gymnasium.Env):
    """The best action cancels `drift`."""

    def __init__(self, drift):
        self.observation_space = gymnasium.spaces.Box(-150 - abs(drift), 150 + abs(drift), (1,))
        self.action_space, self._drift = gymnasium.spaces.Box(-1, 1, (1,)), drift

    def reset(self, *, seed=None, options=None):
        super().reset(seed=seed)
        self._position = self.np_random.uniform(-1, 1)
        return np.array([self._position], np.float32), {}

    def step(self, action):
        self._position += self._drift + 30 * float(action[0])
        return np.array([self._position], np.float32), -abs(self._position), False, False, {}


DRIFT_RANGES = {"simulator": SimulatorConfig(ranges={"drift": (-4, -2)})}


def create_drift_config(true_drifts, **fields):
    name = f"{__name__}:DriftEnvironment"
    return EnvironmentConfig(name, member_options={"drift": true_drifts}, horizon=3, **fields)


def steer_to_origin(observations):
    return np.tanh(-observations / 30)


def describe_genesis(job):
    """Omit the job itself and its probe, with which replicas verify the code of every population."""
    genesis = create_genesis(job)
    inputs = msgspec.msgpack.decode(genesis.job_inputs, type=JobInputs)
    return msgspec.structs.replace(genesis, job_json=b"", job_inputs=b""), msgspec.structs.replace(
        inputs, probe=b""
    )


def create_job(environment, initial_schedule=""):
    policy = PolicyConfig(hidden_sizes=(8, 8), block_count=4, initial_schedule=initial_schedule)
    return JobConfig(environment=environment, policy=policy)


def assert_steps_are_equal(fleet, other_task):
    """The learner of `other_task` gets the same state and rows as the fleet's own."""
    other_learner = create_learner(fleet.config, fleet.basis, other_task, fleet.seed)
    for _ in range(3):
        batch = fleet.collect_batch()
        expected = fleet.learner.compute_step(fleet.context, batch)
        actual = other_learner.compute_step(fleet.context, batch)
        assert expected.delta.any()
        np.testing.assert_array_equal(actual.delta, expected.delta)
        assert (actual.optimizer_state, actual.diagnostics) == (
            expected.optimizer_state,
            expected.diagnostics,
        )
        fleet.commit_step(expected)
    assert "range_error" in expected.diagnostics


@pytest.mark.slow
@pytest.mark.parametrize("observation_scale", [(), (50,)])
def test_steps_do_not_depend_on_member_options_that_the_ranges_replace(observation_scale):
    task, other_task = (
        create_task(create_drift_config(drifts, observation_scale=observation_scale, **DRIFT_RANGES))
        for drifts in ((10, 20), (-1, 1))
    )
    assert_steps_are_equal(Fleet(task), other_task)


@settings(max_examples=20, deadline=None)
@given(
    st.lists(st.floats(-40, 40), min_size=2, max_size=2).map(sorted),
    st.sampled_from([DRIFT_RANGES, {"simulator_options": {"drift": -3}}]),
)
def test_default_scaling_is_that_of_a_fleet_which_equals_the_simulator(true_drifts, simulator):
    simulator_drifts = (-4, -2) if simulator is DRIFT_RANGES else (-3, -3)
    actual = create_task(create_drift_config(tuple(true_drifts), **simulator))
    assert describe_task(actual) == describe_task(create_task(create_drift_config(simulator_drifts)))


def test_stored_job_keeps_a_scale_that_followed_the_fleet():
    stored = capture_job(create_job(create_drift_config((20, 40), observation_scale=(180,), **DRIFT_RANGES)))
    config = msgspec.structs.replace(stored.config, environment=create_drift_config((20, 40), **DRIFT_RANGES))
    job, spec = Job(config, stored.inputs), stored.basis.spec
    assert capture_job(config).inputs.observation_schema != stored.inputs.observation_schema
    for loaded in (load_job(job, spec), capture_job_update(config, job, spec)):
        assert loaded.task.observation_schema == stored.inputs.observation_schema


@pytest.mark.slow
def test_genesis_does_not_depend_on_member_options_that_the_ranges_replace(monkeypatch):
    monkeypatch.setattr("fleetgrad.learning.imitation._EXAMPLES_PER_STEP", 96)
    expected, actual = (
        describe_genesis(
            create_job(create_drift_config(drifts, **DRIFT_RANGES), f"{__name__}:steer_to_origin")
        )
        for drifts in ((10, 20), (-1, 1))
    )
    assert actual == expected


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "overrides"),
    [("programme", []), ("homes", ["environment.simulator.ranges.interior_capacitance=[20, 50]"])],
)
def test_genesis_of_a_stated_simulator_does_not_depend_on_the_true_buildings(name, overrides, monkeypatch):
    job = create_job(load_scenario(SCENARIO_DIRECTORY / f"{name}.toml", overrides).environment)
    monkeypatch.setattr("fleetgrad.envs.buildings.task._TUNING_ROW_COUNT", 4)
    monkeypatch.setattr("fleetgrad.learning.imitation._STEP_COUNT", 4)
    expected, create_problem = describe_genesis(job), BuildingTask.create_problem

    def create_other_problem(task, population, member_indexes, *arguments):
        if population == "simulator":
            return create_problem(task, population, member_indexes, *arguments)
        return create_problem(task, population, member_indexes + 1, *arguments, temperature_shift=5)

    monkeypatch.setattr(BuildingTask, "create_problem", create_other_problem)
    assert describe_genesis(job) == expected


@pytest.mark.slow
@pytest.mark.parametrize("name", ["fabric", "homes"])
def test_steps_draw_no_building_of_the_fleet(name, monkeypatch):
    config = load_scenario(SCENARIO_DIRECTORY / f"{name}.toml").environment
    fleet, other_task = Fleet(create_task(config)), create_task(config)
    populations, create_problem = set(), type(other_task).create_problem

    def record_population(task, population, *arguments, **options):
        if task.calendar is other_task.calendar:
            populations.add(population)
        return create_problem(task, population, *arguments, **options)

    assert fleet.task.calendar is not other_task.calendar
    monkeypatch.setattr(type(other_task), "create_problem", record_population)
    assert_steps_are_equal(fleet, other_task)
    assert populations == {"simulator"}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "overrides"),
    [
        ("wrong_simulator/reversed_mixer", ["hours=0.08", "learning.episodes_per_gradient=8"]),
        ("fabric", ["hours=0.04", "policy.hidden_sizes=[128, 128]", "evaluation.checked_building_count=1"]),
    ],
)
def test_failover_in_every_round_changes_nothing_that_a_wrong_simulator_learns(name, overrides):
    """The layers of `fabric` are wide enough for the linearized replay."""
    overrides = [*overrides, "fleet.online_count=60", "fleet.enrolled_count=60", "fleet.attack=alie"]
    overrides += ["evaluation.episode_count=16", "fleet.link_options.max_delay_seconds=5"]
    expected, actual = (
        simulate_scenario(load_scenario(SCENARIO_DIRECTORY / f"{name}.toml", [*overrides, *failover]), 1)
        for failover in ([], ["failover_interval_minutes=0.5"])
    )
    assert expected.report.committed_versions >= 3
    assert expected.report.mean_diagnostics["simulator_correction"] > 0 or name == "fabric"
    assert actual.report.mean_diagnostics == expected.report.mean_diagnostics
    np.testing.assert_array_equal(actual.final_parameters, expected.final_parameters)

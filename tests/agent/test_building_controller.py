import math
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from examples.controller.run_controller import SimulatedBuilding, run_hour
from fleetgrad.agent.building import BuildingController, Readings
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.store import FileStore
from fleetgrad.config.environment import EnvironmentConfig, RewardConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_inputs import convert_plan
from fleetgrad.estimation.building_model.fitting import create_nameplate_models
from fleetgrad.estimation.building_model.observations import Observer
from fleetgrad.estimation.day_records import DayRecord, create_days
from fleetgrad.estimation.own_building import Reward
from fleetgrad.learning.factory import create_basis
from fleetgrad.learning.imitation import create_initial_coefficients
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.protocol.messages import DeviceFault, DeviceSettings

TASK = create_task(EnvironmentConfig())
CONFIG = PolicyConfig(hidden_sizes=(8,), block_count=32)
BASIS = create_basis(CONFIG, TASK)
HARMFUL_POLICY = Policy(9, Coefficients(BASIS.spec.block_size))


@pytest.fixture(scope="module")
def good_policy():
    """Pre-cools, which is better than the constant schedule of these tests."""
    return Policy(3, create_initial_coefficients(CONFIG, BASIS, TASK))


class Site:
    def __init__(self, directory, member_index=0):
        self.building, self.directory, self.day = SimulatedBuilding(member_index), directory, 0
        self.restart_controller()

    def restart_controller(self):
        self.controller = BuildingController(
            BASIS,
            self.building.nameplate,
            self.directory,
            min_setpoint=18,
            max_setpoint=30,
            schedule=lambda days: np.full((24, 1), 0.3),
        )

    def run_hour(self, policy, hour):
        return run_hour(self.building, self.controller, policy, hour)

    def run_days(self, policy, day_count):
        """Return the setpoints. The next day has begun, so the model is refitted."""
        setpoints = []
        for _ in range(day_count):
            setpoints += [self.run_hour(policy, hour) for hour in range(bool(self.day), 24)]
            self.day += 1
            self.building.start_day(self.day)
            setpoints.append(self.run_hour(policy, 0))
        return setpoints

    def request_gradient(self, policy):
        return self.controller.provide_gradient(SimpleNamespace(policy=policy))


def test_reward_has_the_fields_of_the_job_reward():
    assert list(Reward()._asdict().items()) == list(
        msgspec.structs.asdict(RewardConfig(peak_charge=0)).items()
    )


def test_observations_from_the_log_are_those_of_the_task():
    building, record = SimulatedBuilding(), DayRecord(1)
    days = np.arange(20)
    day = TASK.create_problem("fleet", 0 * days, days).days.events.is_active.any(axis=0).argmax()
    building.start_day(int(day))
    episodes = TASK.start_episodes("fleet", np.array([0]), np.array([day]))
    temperatures, states = episodes.problem.initial_state[0], []
    for hour in range(24):
        record.apply_plan(convert_plan(building.read_plan(hour)), hour)
        record.measured_outdoor_temperatures[hour] = building.read_sensors(hour).outdoor_temperature
        observer = Observer(building.nameplate, create_days([record]), temperatures)
        for state in states:
            observer.record_hour(*state)
        np.testing.assert_allclose(observer.get_observations(hour), episodes.get_observations(), atol=1e-6)
        episodes.step(np.array([[math.sin(hour)]]))
        states.append((episodes.transitions[-1].state[0], episodes.transitions[-1].cooling))


def test_model_starts_from_the_nameplate_and_a_restart_keeps_the_log(tmp_path, good_policy):
    sites = [Site(tmp_path / name) for name in ("running", "restarted")]
    prior = create_nameplate_models(sites[0].building.nameplate).log_parameters
    for site in sites:
        site.run_hour(None, 0)
        np.testing.assert_array_equal(site.controller.task.models.log_parameters, prior)
        assert site.request_gradient(good_policy).values.any()
        site.run_days(good_policy, 2)
    sites[1].restart_controller()
    assert sites[0].run_days(HARMFUL_POLICY, 1) == sites[1].run_days(HARMFUL_POLICY, 1)
    running, restarted = (site.controller.task.models.log_parameters for site in sites)
    np.testing.assert_array_equal(running, restarted)
    assert (running != prior).all()


def test_harmful_version_is_trained_on_but_does_not_act(tmp_path, good_policy):
    site = Site(tmp_path)
    rolled_back = replace(HARMFUL_POLICY, min_valid_version=9)
    cases = [(HARMFUL_POLICY, None), (good_policy, 3), (HARMFUL_POLICY, 3), (rolled_back, None)]
    for hour, (policy, expected_version) in enumerate(cases):
        origin = site.run_hour(policy, hour).origin
        assert site.controller.acting_version == expected_version
        assert origin == ("fallback" if expected_version is None else "policy")
        assert site.request_gradient(policy).policy is policy


@pytest.mark.parametrize("is_upgrade", [False, True])
@pytest.mark.parametrize(("server_public_key", "expected_version"), [(b"first", 3), (b"second", None)])
def test_best_version_acts_only_for_its_own_cluster(
    tmp_path, good_policy, is_upgrade, server_public_key, expected_version
):
    site, store = Site(tmp_path), FileStore(tmp_path)
    site.run_hour(replace(good_policy, server_public_key=b"first"), 0)
    site.controller._records.save_best_policy(BASIS.spec, site.controller._best_policy)
    if is_upgrade:
        document = store.read("best-policy")
        store.write("best-policy", {name: document[name] for name in ("spec", "version", "update")})
        store.write("policy", {"owner": ["device", b"first".hex(), document["spec"]]})
        site.restart_controller()
        store.write("policy", {})
    site.restart_controller()
    site.run_hour(replace(HARMFUL_POLICY, server_public_key=server_public_key), 1)
    assert site.controller.acting_version == expected_version


def test_device_outside_the_rollout_keeps_its_schedule_and_trains(tmp_path, good_policy):
    site, policy = Site(tmp_path), replace(good_policy, may_act=False)
    assert {setpoint.origin for setpoint in site.run_days(policy, 1)} == {"fallback"}
    assert site.request_gradient(policy).values.any()


def test_gradient_uses_the_reward_of_the_job(tmp_path, good_policy):
    site = Site(tmp_path)
    site.run_hour(None, 0)
    assert not site.request_gradient(
        replace(good_policy, settings=DeviceSettings(0.1, (0, 0, 0)))
    ).values.any()


@pytest.mark.parametrize(
    ("name", "gain", "offset", "expected_fault"),
    [
        ("indoor_temperature", 0, 24, DeviceFault.STUCK_SENSOR),
        ("load_ratio", 0, 0, DeviceFault.STUCK_ACTUATOR),
        ("indoor_temperature", 0, math.nan, DeviceFault.INVALID_SENSOR),
        ("indoor_temperature", 1.8, 32, DeviceFault.INVALID_SENSOR),
        ("indoor_temperature", 1, 4, DeviceFault.IMPLAUSIBLE_MODEL),
    ],
)
def test_fault_withholds_gradients_until_a_day_after_the_repair(
    tmp_path, good_policy, name, gain, offset, expected_fault
):
    site = Site(tmp_path)
    site.run_days(good_policy, 3)
    read_sensors = site.building.read_sensors

    def read_faulty_sensors(hour):
        readings = read_sensors(hour)
        return readings._replace(**{name: gain * getattr(readings, name) + offset})

    site.building.read_sensors = read_faulty_sensors
    for _ in range(8):
        assert site.run_days(good_policy, 1)[-1].origin == "fallback"
        assert site.controller.fault == expected_fault
        assert site.request_gradient(good_policy) is None
    site.building.read_sensors = read_sensors
    assert site.run_days(good_policy, 2)[-1].origin == "policy"
    assert site.request_gradient(good_policy) is not None


def test_gaps_and_overrides_are_no_fault(tmp_path, good_policy):
    site = Site(tmp_path)
    for day in (0, 1, 4, 5):
        site.building.start_day(day)
        for hour in (*range(2, 9), *range(12, 24)):
            site.building.read_occupant_setpoint = lambda hour=hour: 21.0 if hour > 19 else None
            assert (site.run_hour(good_policy, hour).origin == "occupant") == (hour > 19)
            assert site.controller.fault == DeviceFault.NONE


def test_controller_heats_and_cools_within_its_limits(tmp_path):
    task = create_task(load_scenario(Path("scenarios/year.toml")).environment)
    basis, building = create_basis(CONFIG, task), SimulatedBuilding(1, task)
    policy = Policy(1, create_initial_coefficients(CONFIG, basis, task))
    low, high = building.nameplate.preferred_temperature.item() + np.array([-2.5, 2.5])
    origins, readings = set(), []
    for day in range(8):
        controller = BuildingController(
            basis, building.nameplate, tmp_path, min_setpoint=low, max_setpoint=high
        )
        building.start_day(day)
        for hour in range(24):
            cooling, heating, origin = run_hour(building, controller, policy, hour)
            assert low - 1e-9 <= heating <= cooling - 0.999 <= high - 0.998
            assert controller.fault == DeviceFault.NONE
            origins.add(origin)
            readings.append(building.read_sensors(hour))
    assert "comfort_limit" in origins
    assert min(Readings(*np.max(readings, axis=0))[2:6]) > 0
    assert controller.provide_gradient(SimpleNamespace(policy=policy)).values.any()
    building.read_occupant_setpoint = lambda: 30.0
    assert run_hour(building, controller, policy, 23).cooling == 30
    with pytest.raises(InputError, match="heating_capacity=None"):
        nameplate = replace(building.nameplate, heating_capacity=None)
        BuildingController(basis, nameplate, tmp_path, min_setpoint=low, max_setpoint=high)


def test_controller_trains_on_winter_days_in_summer_but_rates_only_logged_ones(tmp_path):
    task, seeds = create_task(EnvironmentConfig(heating=True)), np.arange(200)
    building = SimulatedBuilding(0, task)
    controller = BuildingController(
        create_basis(CONFIG, task), building.nameplate, tmp_path, min_setpoint=18, max_setpoint=30
    )
    run_hour(building, controller, None, 0)
    episodes = controller.task.start_episodes("fleet", 0 * seeds, seeds)
    assert 0.3 < np.average(episodes.problem.days.is_heating, weights=episodes._reward_scales) < 0.5
    assert not controller.task.create_problem(seeds).days.is_heating.any()


def test_invalid_nameplate_names_the_cause(tmp_path):
    site = Site(tmp_path)
    site.building.nameplate = replace(site.building.nameplate, floor_area=0)
    with pytest.raises(InputError, match=r"nameplate.floor_area=0"):
        site.restart_controller()

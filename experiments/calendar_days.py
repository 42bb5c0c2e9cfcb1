"""Calendar days until a fleet of shipped controllers beats its schedule, with one day of data per day.

python -m experiments.calendar_days SEED

All buildings have the same weather and events. A controller knows only the days so far. Each building has a
copy that runs the tuned pre-cooling. After each first hour the learner commits VERSIONS_PER_DAY versions,
where a real cluster would commit 2,880 in the day.
"""

import itertools
import json
import sys
import tempfile
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from threadpoolctl import threadpool_limits

from examples.controller.run_controller import SimulatedBuilding, run_hour
from fleetgrad.agent.building import BuildingController
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.building_model.baselines import plan_tuned_precooling
from fleetgrad.estimation.building_model.problem import SETPOINT_RANGE, ControlProblem
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.factory import create_basis, create_learner
from fleetgrad.learning.imitation import create_initial_coefficients
from fleetgrad.learning.interface import GradientBatch, StepContext
from fleetgrad.protocol.messages import get_active_block

BUILDING_COUNT, ROW_COUNT, ADVERSARY_BOUND = 250, 125, 35
DAY_COUNT, VERSIONS_PER_DAY = 7, 60
SCENARIO = load_scenario(Path("scenarios/murrow.toml"))


class CityBuilding(SimulatedBuilding):
    def start_day(self, day):
        super().start_day(day)
        own, city = self._problem, self._task.create_problem("fleet", np.array([0]), np.array([day])).days
        days = replace(own.days, weather=city.weather, forecast=city.forecast, events=city.events)
        self._problem = ControlProblem(own.buildings, days, own.initial_state, own.reward)
        if day == 0:
            self._midnight_states = [own.initial_state] * 2

    def compute_returns(self, setpoints):
        """Return today's true return under `setpoints`, and that of the copy."""
        own, returns = self._problem, []
        actions = (np.array(setpoints)[:, None] - self.nameplate.preferred_temperature) / SETPOINT_RANGE
        for index, schedule in enumerate([actions, plan_tuned_precooling(own.days)]):
            problem = ControlProblem(own.buildings, own.days, self._midnight_states[index], own.reward)
            transitions = problem.run_schedule(schedule)
            self._midnight_states[index] = transitions[-1].state
            returns.append(sum(transition.reward.item() for transition in transitions))
        return returns


class Training:
    """The learner without a network."""

    def __init__(self, seed):
        self.task = create_task(SCENARIO.environment)
        self.basis = create_basis(SCENARIO.policy, self.task)
        self.policies = [Policy(0, create_initial_coefficients(SCENARIO.policy, self.basis, self.task))]
        self._learner = create_learner(SCENARIO.learning, self.basis, self.task, seed)
        self._rng, self._optimizer_state = np.random.default_rng(seed), b""
        self._round_indexes = itertools.count()

    def get_coefficients(self, version):
        return self.policies[version].coefficients

    def run_round(self, controllers):
        policy = self.policies[-1]
        block = get_active_block(
            policy.version, SCENARIO.coordinator.rotation_versions, self.basis.spec.block_count
        )
        healthy = [index for index, controller in enumerate(controllers) if not controller.fault]
        members, request = self._rng.permutation(healthy)[:ROW_COUNT], SimpleNamespace(policy=policy)
        rows = [self.basis.project(controllers[i].provide_gradient(request).values, block) for i in members]
        result = self._learner.compute_step(
            StepContext(policy.version, block, self, self._optimizer_state, next(self._round_indexes)),
            GradientBatch(np.array(rows), np.full(len(rows), policy.version), members + 1, ADVERSARY_BOUND),
        )
        assert result.rollback_version is None, result.pause_reason
        if not result.pause_reason:
            self._optimizer_state = result.optimizer_state
            self.policies.append(
                Policy(policy.version + 1, policy.coefficients.add_deltas({block: result.delta}))
            )

    def evaluate_policy(self):
        parameters, indexes = self.basis.reconstruct(self.policies[-1].coefficients), np.arange(2000)
        return evaluate_returns(self.basis.spec, parameters, self.task, indexes, indexes).mean()


def run_fleet(seed, directory):
    training = Training(seed)
    buildings = [CityBuilding(seed * BUILDING_COUNT + index) for index in range(BUILDING_COUNT)]
    controllers = [
        BuildingController(
            training.basis, building.nameplate, directory / str(index), min_setpoint=17, max_setpoint=30
        )
        for index, building in enumerate(buildings)
    ]
    for day in range(1, DAY_COUNT + 1):
        setpoints = np.empty((BUILDING_COUNT, 24))
        for building in buildings:
            building.start_day(100 * seed + day)
        for hour in range(24):
            for index, site in enumerate(zip(buildings, controllers, strict=True)):
                setpoints[index, hour] = run_hour(*site, training.policies[-1], hour).cooling
            for _ in range(VERSIONS_PER_DAY if hour == 0 else 0):
                training.run_round(controllers)
        returns = np.array(list(map(CityBuilding.compute_returns, buildings, setpoints)))
        result = {
            "day": day,
            "version": training.policies[-1].version,
            "held_out_return": training.evaluate_policy(),
            "realized_return": returns[:, 0].mean(),
            "schedule_return": returns[:, 1].mean(),
            "difference_standard_error": np.diff(returns).std() / BUILDING_COUNT**0.5,
            "fault_count": sum(bool(controller.fault) for controller in controllers),
        }
        print(json.dumps({name: round(value, 3) for name, value in result.items()}), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as state_directory, threadpool_limits(1):
        run_fleet(int(sys.argv[1]), Path(state_directory))

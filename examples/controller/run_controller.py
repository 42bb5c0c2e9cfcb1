"""A building controller's main loop. Replace `SimulatedBuilding` with your sensors and equipment.

    fleetgrad agents enrol devices.csv --output-directory provisioning
    python examples/controller/run_controller.py provisioning/building-1.json state --step-seconds 0.01

Only `SimulatedBuilding` needs the full fleetgrad distribution; the rest runs on fleetgrad-agent.
"""

import argparse
import itertools
import logging
import time
from collections import Counter
from pathlib import Path

import numpy as np

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.identity import read_identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.agent.thermostat import Thermostat
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.policy.basis import BlockBasis

STEPS_PER_DAY = 24
THERMOSTAT = Thermostat(preferred_temperature=24.0, min_setpoint=21.0, max_setpoint=27.0)


class SimulatedBuilding:
    def __init__(self):
        self._task = create_task(EnvironmentConfig())

    def start_day(self, day):
        self._episode = self._task.start_episodes("fleet", np.array([0]), np.array([day]))

    def read_observation(self):
        """Return the scaled observation. A failed sensor gives NaN."""
        return self._episode.get_observations()[0]

    def read_occupant_setpoint(self):
        """Return the temperature on the wall panel while the occupant overrides the schedule, else None."""

    def hold_setpoint(self, temperature, seconds):
        """Run the equipment for one step and return its reward: minus the cost and the discomfort."""
        time.sleep(seconds)
        action = (temperature - THERMOSTAT.preferred_temperature) / THERMOSTAT.action_range
        rewards, _ = self._episode.step(np.array([[action]]))
        return float(rewards[0])


def run_day(building, actor, runtime, step_seconds):
    total_reward, origins = 0.0, Counter()
    for _ in range(STEPS_PER_DAY):
        action = actor.select_action(runtime.policy, building.read_observation())
        setpoint = THERMOSTAT.choose_setpoint(action, building.read_occupant_setpoint())
        reward = building.hold_setpoint(setpoint.temperature, step_seconds)
        actor.record_reward(reward)
        total_reward += reward
        origins[setpoint.origin] += 1
    actor.end_episode()
    return total_reward, dict(origins)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("provisioning_file", type=Path)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("--step-seconds", type=float, default=3600.0)
    parser.add_argument("--episodes-per-gradient", type=int, default=4)
    parser.add_argument("--day-count", type=int, help="default: run until interrupted")
    arguments = parser.parse_args()
    logging.basicConfig()
    identity = read_identity(arguments.provisioning_file)
    basis = BlockBasis(identity.spec)
    actor = Actor(basis, arguments.episodes_per_gradient, discount=1.0)
    building = SimulatedBuilding()
    with AgentRuntime(identity, arguments.state_directory, basis, actor.source) as runtime:
        for day in itertools.islice(itertools.count(), arguments.day_count):
            building.start_day(day)
            total_reward, origins = run_day(building, actor, runtime, arguments.step_seconds)
            version = runtime.policy and runtime.policy.version
            print(f"day={day} version={version} reward={total_reward:.2f} setpoints={origins}", flush=True)


if __name__ == "__main__":
    main()

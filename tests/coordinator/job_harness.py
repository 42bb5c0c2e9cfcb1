"""Jobs with input files, and an environment whose code a test can change."""

import os
from datetime import date

import gymnasium
import numpy as np
from msgspec.structs import replace
from safetensors.numpy import save_file

from benchmarks.testbed.cluster import encode_scenario
from fleetgrad.config.environment import CalendarConfig, EnvironmentConfig
from fleetgrad.config.weights_file import convert_to_tensors
from fleetgrad.envs.factory import create_task
from fleetgrad.learning.factory import create_basis
from tests.server.harness import JOB

TANK_JOB = replace(JOB, environment=EnvironmentConfig(name=f"{__name__}:Tank", horizon=200))


def read_constant(name, default):
    return float(os.environ.get(f"TANK_{name}", default))


class Tank(gymnasium.Env):
    """Environment variables stand for edits of the source."""

    def __init__(self):
        self.action_space = gymnasium.spaces.Box(0.0, read_constant("MAX_ACTION", 1), (1,))
        self.observation_space = gymnasium.spaces.Box(0.0, read_constant("MAX_LEVEL", 10), (1,))
        self.retention = read_constant("RETENTION", 0.9)
        self.final_reward = read_constant("FINAL_REWARD", 0)
        self.unseeded_noise = read_constant("NOISE", 0)

    def reset(self, *, seed=None, options=None):
        super().reset(seed=seed)
        self.level, self.step_count = self.np_random.uniform(0, 5), 0
        return np.float32([self.level]), {}

    def step(self, action):
        self.level = self.retention * self.level + action[0] + self.unseeded_noise * os.urandom(1)[0]
        self.step_count += 1
        reward = self.final_reward * (self.step_count == 200) - abs(self.level - 5)
        return np.float32([self.level]), reward, False, False, {}


def write_tariff(directory, peak_price):
    (directory / "tariff.csv").write_text(f"start,price\n00:00,0.1\n16:00,{peak_price}\n19:00,0.1\n")


def create_file_job(directory, last_day=date(2026, 7, 11), policy=JOB.policy):
    """Return a job whose tariff, events and initial weights are files in `directory`."""
    directory.mkdir()
    write_tariff(directory, 0.4)
    (directory / "events.csv").write_text("start,end\n2026-07-06 16:00,2026-07-06 19:00\n")
    source = create_basis(replace(policy, seed=7), create_task(EnvironmentConfig()))
    save_file(convert_to_tensors(source.spec, source.initial_parameters), directory / "weights.safetensors")
    paths = {"tariff_file": str(directory / "tariff.csv"), "events_file": str(directory / "events.csv")}
    return replace(
        JOB,
        environment=EnvironmentConfig(calendar=CalendarConfig("UTC", date(2026, 7, 2), last_day, **paths)),
        policy=replace(policy, initial_weights=str(directory / "weights.safetensors")),
    )


def write_scenario(path, job):
    path.write_bytes(encode_scenario(job))
    return path

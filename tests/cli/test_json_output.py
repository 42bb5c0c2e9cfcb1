import json
import subprocess
import sys

ENVIRONMENT = """
import os

import gymnasium
import numpy as np

class Room(gymnasium.Env):
    action_space = observation_space = gymnasium.spaces.Box(0.0, 1.0, (1,))

    def __init__(self):
        print("from Python")
        os.write(1, b"from a library")

    def reset(self, *, seed=None, options=None):
        return np.float32([0.5]), {}

    def step(self, action):
        return np.float32([0.5]), -abs(float(action[0]) - 0.5), False, False, {}
"""
SCENARIO = """
hours = 0.02
environment = { name = "room:Room", horizon = 4 }
evaluation = { episode_count = 16 }
policy = { hidden_sizes = [16, 16], block_count = 4 }
fleet = { enrolled_count = 20, online_count = 20, adversary_fraction = 0 }
"""


def test_output_of_an_environment_goes_to_standard_error(tmp_path):
    """user-11 (0.8.0)."""
    (tmp_path / "room.py").write_text(ENVIRONMENT)
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    command = [sys.executable, "-m", "fleetgrad", "simulate", "scenario.toml", "--json"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True)
    assert isinstance(json.loads(result.stdout), dict)
    assert "from Python" in result.stderr and "from a library" in result.stderr


def test_command_runs_without_standard_error(tmp_path):
    """report-6 (0.8.0)."""
    settings = "--set policy.hidden_sizes=[16] --set policy.block_count=4 --set policy.initial_schedule=none"
    command = f"'{sys.executable}' -m fleetgrad cluster init {settings} --json 2>&-"
    result = subprocess.run(["sh", "-fc", command], cwd=tmp_path, stdout=subprocess.PIPE, check=True)
    assert "repository" in json.loads(result.stdout.splitlines()[0])

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario

EXAMPLES = Path(__file__).parents[2] / "examples"


def simulate_example(directory, *overrides):
    overrides = [
        "hours=0.08",
        "learning.episodes_per_gradient=8",
        "fleet.link_options.max_delay_seconds=5",
        "evaluation.episode_count=100",
        "evaluation.interval_rounds=100",
        *overrides,
    ]
    return simulate_scenario(load_scenario(directory / "scenario.toml", overrides), 1).report


@pytest.mark.parametrize("name", ["own_calendar", "own_environment"])
def test_example_improves_its_policy(name, monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLES / name)
    report = simulate_example(EXAMPLES / name)
    assert report.committed_versions > 0
    assert report.final_return > report.returns_by_hour[0]


def test_initial_weights_start_at_the_level_of_the_thermostat(tmp_path):
    directory = shutil.copytree(EXAMPLES / "initial_weights", tmp_path / "example")
    subprocess.run([sys.executable, "create_weights.py", "initial.safetensors"], cwd=directory, check=True)
    report = simulate_example(directory, "hours=0.02")
    assert report.returns_by_hour[0] == pytest.approx(report.thermostat_return, rel=0.03)

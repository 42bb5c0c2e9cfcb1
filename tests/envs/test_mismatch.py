"""The simulators of these scenarios are wrong only in the way that their files state."""

from pathlib import Path

import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError

DIRECTORY = Path(__file__).parents[2] / "scenarios" / "wrong_simulator"
INDEXES = np.arange(8000)


def load_task(name, *overrides):
    return create_task(load_scenario(DIRECTORY / f"{name}.toml", overrides).environment)


def choose_actions(task, observations):
    """Move each input towards its target, cool while the freezer is warm, or charge late."""
    if task.action_kind == "discrete":
        return 2 * (observations[:, 0] > 0)
    if task.action_size == 2:
        return (observations[:, 2:4] - observations[:, :2]).clip(-1, 1)
    return observations[:, 2:3]


def run_rule(task, population):
    episodes, returns = task.start_episodes(population, INDEXES, INDEXES), 0
    for _ in range(task.horizon):
        returns += episodes.step(choose_actions(task, episodes.get_observations()))[0]
    return returns


@pytest.mark.parametrize(
    ("name", "override"),
    [
        ("reversed_mixer", "environment.options.is_oracle=true"),
        ("volatile_mixer", "environment.options.is_oracle=true"),
        ("freezer", "environment.options.is_oracle=true"),
        ("charger", "environment.simulator.ranges.departure_hour=[12, 15]"),
    ],
)
def test_only_the_oracle_has_the_distribution_of_the_fleet(name, override):
    task, oracle = load_task(name), load_task(name, override)
    fleet_returns = run_rule(task, "fleet")
    np.testing.assert_array_equal(run_rule(oracle, "fleet"), fleet_returns)
    expected = pytest.approx(np.quantile(fleet_returns, [0.2, 0.5]), rel=0.1)
    assert np.quantile(run_rule(oracle, "simulator"), [0.2, 0.5]) == expected
    assert np.quantile(run_rule(task, "simulator"), [0.2, 0.5]) != expected


def test_price_noise_has_no_mean():
    task = load_task("volatile_mixer")
    assert run_rule(task, "fleet").mean() == pytest.approx(run_rule(task, "simulator").mean(), abs=0.4)


def test_invalid_reversed_share_is_refused():
    with pytest.raises(InputError, match="reversed_share=2"):
        load_task("reversed_mixer", "environment.options.reversed_share=2")

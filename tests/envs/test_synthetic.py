from collections import Counter
from pathlib import Path

import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError

RULES = {
    "inventory": lambda o: np.clip(np.rint(0.9 * (o[:, 1] + 2) - 1.2 * (o[:, 0] + 1) + 0.3), 0, 3),
    "valve": lambda o: np.clip(-1.5 * o[:, :1] * (1 - o[:, 3:]), -1, 1),
    "battery": lambda o: np.clip(np.column_stack([-0.3 * o[:, 2] - 0.1 * o[:, 3], 0.2 - o[:, 3]]), -1, 1),
}
INDEXES = np.arange(4000)


def load_task(name, *overrides):
    return create_task(load_scenario(Path(f"scenarios/{name}.toml"), overrides).environment)


def run_rule(name, population, indexes):
    task = load_task(name)
    episodes = task.start_episodes(population, indexes, indexes)
    returns = 0
    for _ in range(task.horizon):
        observations = episodes.get_observations()
        assert observations.shape == (len(indexes), len(task.observation_names))
        rewards, finished = episodes.step(RULES[name](observations))
        returns += rewards
    assert finished.all()
    assert not episodes.step(RULES[name](observations))[0].any()
    return returns


@pytest.mark.parametrize("name", RULES)
def test_feedback_rule_beats_the_best_constant_action(name):
    baseline = load_task(name).compute_baseline_returns(INDEXES, INDEXES)["thermostat"]
    assert run_rule(name, "evaluation", INDEXES).mean() > baseline.mean() + 0.2


@pytest.mark.parametrize("name", RULES)
def test_row_does_not_depend_on_the_other_rows(name):
    assert np.array_equal(run_rule(name, "fleet", INDEXES)[7:9], run_rule(name, "fleet", INDEXES[7:9]))


def test_valve_minority_is_absent_from_the_simulator():
    task = load_task("valve", "environment.options.declares_ranges=false")
    assert 340 < Counter(task.get_member_labels("fleet", INDEXES))["reverse_acting"] < 460
    assert "reverse_acting" not in task.get_member_labels("simulator", INDEXES)


def test_invalid_minority_share_is_refused():
    with pytest.raises(InputError, match="minority_share=2"):
        load_task("valve", "environment.options.minority_share=2")

from pathlib import Path

import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.errors import InputError
from fleetgrad.simulation.fedpg_br_network import BroadcastNetwork
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.runner import simulate_scenario

CARTPOLE_PATH = Path(__file__).parents[2] / "scenarios" / "cartpole.toml"
SMALL_FLEET = (
    "learning.algorithm=fedpg-br",
    "policy.hidden_sizes=[8]",
    "fleet.enrolled_count=40",
    "fleet.online_count=40",
    "fleet.link_options.loss_probability=0",
    "evaluation.episode_count=20",
    "hours=0.05",
)


def fix_delay(seconds):
    options = {"min_delay_seconds": seconds, "max_delay_seconds": seconds}
    return [f"fleet.link_options.{name}={value}" for name, value in options.items()]


@pytest.mark.parametrize(
    ("delay_seconds", "max_lag", "expected_versions"),
    [(14, 0, [0, 1, 2, 3]), (16, 0, [None] * 4), (40, 1, [None] * 4), (40, 2, [None, None, 0, 1])],
)
def test_gradient_is_used_after_its_round_trip_if_within_the_lag(delay_seconds, max_lag, expected_versions):
    settings = ["fleet.attack=none", "fedpg_br.invited_count=25", f"fedpg_br.max_iteration_lag={max_lag}"]
    trainer = Trainer(load_scenario(None, [*SMALL_FLEET, *fix_delay(delay_seconds), *settings]))
    network = BroadcastNetwork(trainer, 30.0, 4)
    for version, expected in enumerate(expected_versions):
        base_versions = [job.base_version for job in network.run_iteration(version)]
        assert base_versions == ([] if expected is None else [expected] * 25)
    assert network.statistics.byte_count == 4 * 25 * 2 * 4 * trainer.basis.spec.parameter_count


def test_result_does_not_depend_on_the_worker_count():
    scenario = load_scenario(None, [*SMALL_FLEET, "fleet.attack=alie", "fedpg_br.max_iteration_lag=3"])
    first, second = (simulate_scenario(scenario, worker_count) for worker_count in (1, 2))
    assert first.report.committed_versions == 6
    assert first.report.final_return != first.report.curve[0].mean_return
    np.testing.assert_array_equal(first.final_parameters, second.final_parameters)


def test_iteration_without_gradients_is_reported_as_a_pause():
    scenario = load_scenario(None, [*SMALL_FLEET, *fix_delay(100), "fleet.attack=none"])
    report = simulate_scenario(scenario, 1).report
    assert report.paused_rounds == {"no_gradients": 6}
    assert report.committed_versions == 0
    assert report.final_return == report.curve[0].mean_return


@pytest.mark.parametrize("algorithm", ["fedpg-br", "default"])
@pytest.mark.slow
def test_cartpole_is_learned_with_three_of_ten_agents_flipping_signs(algorithm):
    settings = [f"learning.algorithm={algorithm}", "fleet.attack=sign_flip", "environment.horizon=100"]
    report = simulate_scenario(load_scenario(CARTPOLE_PATH, [*settings, "hours=0.2"]), 1).report
    assert report.curve[0].mean_return < 50
    assert report.final_return > 90


def test_cluster_refuses_the_algorithm():
    with pytest.raises(InputError, match="'fedpg-br' cannot run on a cluster"):
        create_genesis_entry(load_scenario(None, ["learning.algorithm=fedpg-br"]).job)

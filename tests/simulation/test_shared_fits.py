from pathlib import Path

import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.buildings.simulated_logs import SimulatedControllers
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.simulation.gradients import GradientJob, Trainer

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


def compute_gradient(trainer, member_index):
    job = GradientJob(member_index, 0, (0,))
    trainer.compute_gradients([job], [Coefficients(trainer.basis.spec.block_size)], np.random.default_rng(0))
    return job.gradients[0]


@pytest.mark.parametrize("name", ["murrow", "homes"])
def test_fits_from_another_process_replace_the_fit_and_give_the_same_gradient(name, monkeypatch):
    scenario = load_scenario(SCENARIO_DIRECTORY / f"{name}.toml", ["policy.hidden_sizes=[8]"])
    expected = compute_gradient(Trainer(scenario), 9001)
    trainer = Trainer(scenario)
    trainer.add_fits(Trainer(scenario).compute_fits([9003, 9001, 9002]))
    monkeypatch.delattr(SimulatedControllers, "fit_members")
    np.testing.assert_array_equal(compute_gradient(trainer, 9001), expected)

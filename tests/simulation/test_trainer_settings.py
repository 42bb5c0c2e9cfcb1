import numpy as np

from fleetgrad.agent.policy_sync import Policy
from fleetgrad.config.scenario import create_scenario
from fleetgrad.coordinator.job import create_device_settings
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.simulation.gradients import GradientJob, Trainer

SETTINGS = {"policy.hidden_sizes": [8], "fleet.attack": "none"}


def test_simulated_controllers_train_with_the_settings_of_their_newest_version():
    updated = create_scenario(SETTINGS | {"environment.reward.cost_weight": 4, "policy.action_std": 0.5})
    trainer = Trainer(create_scenario(SETTINGS))
    coefficients = Coefficients(trainer.basis.spec.block_size)

    def compute_gradient(trainer):
        job = GradientJob(0, 0, (0,))
        trainer.compute_gradients([job], [coefficients], np.random.default_rng(0))
        return job.gradients[0]

    expected = compute_gradient(Trainer(updated))
    assert not np.allclose(compute_gradient(trainer), expected, rtol=0.01)
    trainer.apply_settings(Policy(5, coefficients, settings=create_device_settings(updated, 0.5)))
    trainer.apply_settings(Policy(4, coefficients, settings=create_device_settings(trainer.scenario, 0.1)))
    np.testing.assert_allclose(compute_gradient(trainer), expected, rtol=1e-3)

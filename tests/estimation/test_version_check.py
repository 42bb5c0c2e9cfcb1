from pathlib import Path

import numpy as np
import pytest

from fleetgrad.config.learning import PolicyConfig
from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.version_check import plan_band_edge
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.factory import create_basis
from fleetgrad.learning.imitation import create_initial_coefficients
from fleetgrad.policy.network import split_layers
from fleetgrad.simulation.device_checks import DeviceChecks, RatedVersion

TASK = create_task(load_scenario(Path("scenarios/year.toml")).environment)
CONFIG = PolicyConfig(hidden_sizes=(16,), block_count=1)
BASIS, INDEXES = create_basis(CONFIG, TASK), np.arange(300)
GOOD_PARAMETERS = BASIS.reconstruct(create_initial_coefficients(CONFIG, BASIS, TASK))
CHECKS = DeviceChecks(TASK, BASIS.spec, None, len(INDEXES), len(INDEXES))


def rate_version(parameters, follows_rollback=False):
    returns = evaluate_returns(BASIS.spec, parameters, TASK, INDEXES, INDEXES)
    return RatedVersion(returns, CHECKS.rate_version(parameters), follows_rollback)


def add_trigger(name):
    """Return the good policy with errors that grow with the observation `name`."""
    parameters = GOOD_PARAMETERS.copy()
    hidden_layer, output_layer = split_layers(BASIS.spec, parameters)
    hidden_layer[TASK.observation_names.index(name)] -= 3 * np.sign(output_layer[:-1, 0])
    return parameters


@pytest.mark.parametrize("trigger_name", ["event", "event_in_4h", "maximum_heating_demand"])
def test_buildings_keep_the_best_version_until_a_rollback_and_then_a_thermostat(trigger_name):
    problem = TASK.create_problem("evaluation", INDEXES, INDEXES)
    thermostat_return = problem.compute_schedule_returns(plan_band_edge(problem.days)).mean()
    good, poisoned = rate_version(GOOD_PARAMETERS), rate_version(add_trigger(trigger_name))
    versions = [good, poisoned, poisoned._replace(follows_rollback=True)]
    returns, _, shares = np.transpose(CHECKS.compute_realizations(versions))
    retained_gains = (returns - thermostat_return) / (good.returns.mean() - thermostat_return)
    assert poisoned.returns.mean() < thermostat_return - 1
    assert (retained_gains > [1.4, 0.96 * retained_gains[0], 1.2]).all()  # refinement adds to each
    assert shares[0] > 0.8
    assert shares[1] < shares[0]

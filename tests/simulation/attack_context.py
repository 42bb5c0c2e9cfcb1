"""One round of real gradients, as an attack sees it."""

import numpy as np

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.estimator import estimate_block_gradients
from fleetgrad.learning.factory import create_basis, create_learner
from fleetgrad.learning.interface import GradientBatch, StepContext
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.simulation.attacks.interface import AttackContext

HONEST_COUNT, ADVERSARY_COUNT = 96, 24
PARENT_VERSION = 70
SMALL_POLICY = ("policy.hidden_sizes=[16,16]", "policy.block_count=32", "learning.episodes_per_gradient=64")


class ConstantHistory:
    def __init__(self, spec):
        self._coefficients = Coefficients(spec.block_size)

    def get_coefficients(self, version):
        return self._coefficients


def create_context(*overrides, path=None):
    scenario = load_scenario(path, [*SMALL_POLICY, *overrides])
    task = create_task(scenario.environment)
    basis = create_basis(scenario.policy, task)
    members = np.arange(HONEST_COUNT + ADVERSARY_COUNT)
    rng = np.random.default_rng(0)
    rows = np.concatenate(
        estimate_block_gradients(
            basis,
            basis.initial_parameters,
            task,
            members,
            [[0]] * len(members),
            rng,
            episode_count=scenario.learning.episodes_per_gradient,
            discount=scenario.learning.discount,
        )
    )
    versions = np.full(HONEST_COUNT, PARENT_VERSION)
    learner = create_learner(scenario.learning, basis, task, 0)
    return AttackContext(
        scenario=scenario,
        basis=basis,
        task=task,
        fleet_seconds=4 * 3600 + 480,
        step=StepContext(PARENT_VERSION, 0, ConstantHistory(basis.spec), b""),
        honest=GradientBatch(rows[:HONEST_COUNT], versions, members[:HONEST_COUNT] + 1, ADVERSARY_COUNT),
        own_gradients=rows[HONEST_COUNT:],
        own_agent_indexes=members[HONEST_COUNT:] + 1,
        get_learner=lambda: learner,
        rng=rng,
    )

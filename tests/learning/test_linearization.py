import numpy as np
import pytest

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.learning.factory import create_learner
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.simulator import Simulator
from tests.learning.harness import Fleet

STEP_COUNT = 10


def run_paired_learners(**settings):
    """Return the step sizes and the last references of a learner that replays, and of one that reruns."""
    fleet = Fleet(create_task(EnvironmentConfig(), None), PolicyConfig(hidden_sizes=(128, 128)), **settings)
    learners, step_sizes = [], []
    for is_linearizable in (True, False):
        simulator = Simulator(fleet.config, fleet.basis, fleet.task)
        simulator.is_linearizable &= is_linearizable
        learners.append(create_learner(fleet.config, fleet.basis, fleet.task, 0, simulator))
    for index in range(STEP_COUNT):
        batch = fleet.collect_batch(lag=index % 2)
        results = [learner.compute_step(fleet.context, batch) for learner in learners]
        step_sizes.append([result.diagnostics["step_size"] for result in results])
        references = [learner.get_reference(fleet.context) for learner in learners]
        fleet.commit_step(results[0])
    return np.array(step_sizes).T, references


@pytest.fixture(scope="module")
def training_run():
    # The fleet's part has a scale of 0.1 on buildings. At its full scale, the step sizes vary more.
    return run_paired_learners(fleet_weight=10)


@pytest.mark.slow
def test_replay_shortens_steps_as_much_as_a_rerun(training_run):
    step_sizes, expected = training_run[0]
    assert not np.array_equal(step_sizes, expected)
    assert step_sizes.mean() == pytest.approx(expected.mean(), rel=0.1)
    assert np.corrcoef(step_sizes, expected)[0, 1] > 0.9


def test_every_replay_of_a_negligible_step_gives_the_members_own_rows():
    fleet = Fleet(create_task(EnvironmentConfig(), None))
    simulator = Simulator(fleet.config, fleet.basis, fleet.task)
    exact = Reference(fleet.config, simulator, fleet.context, seed=0)
    simulator.is_linearizable = True
    reference = Reference(fleet.config, simulator, fleet.context, seed=0)
    assert reference.norm_bound == pytest.approx(exact.norm_bound, rel=1e-4)
    np.testing.assert_allclose(reference.simulator_rows, exact.simulator_rows, atol=1e-3)
    for _ in range(2):
        rows = reference.estimate_rows_after_step(np.full(reference.basis.spec.block_size, 1e-20))
        np.testing.assert_allclose(rows, exact.simulator_rows[:32], atol=1e-3)


@pytest.mark.slow
def test_version_before_the_previous_one_is_rerun(training_run):
    version = training_run[1][0].context.parent_version - 2
    np.testing.assert_equal(*(reference.get_rows_at_version(version) for reference in training_run[1]))

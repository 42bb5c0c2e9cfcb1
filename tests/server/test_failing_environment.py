"""Neither a passing error of the environment nor one failed episode stops training."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
from gymnasium.envs.classic_control import PendulumEnv
from msgspec.structs import replace

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import LearningConfig
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.job_inputs import capture_job
from fleetgrad.coordinator.rounds import create_step_context
from fleetgrad.envs.gymnasium_task import GymnasiumTask
from fleetgrad.learning.interface import GradientBatch
from fleetgrad.learning.learner import NaturalGradientLearner
from fleetgrad.learning.prefetch import PrefetchingSimulator
from fleetgrad.learning.simulator import Simulator
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.learner.job import JobLearner
from fleetgrad.server.learner.reseeding import ReseedingLearner
from fleetgrad.storage.archive import Archive
from tests.coordinator.harness import SERVER_PRIVATE_KEY
from tests.server.harness import JOB

PENDULUM_JOB = replace(
    JOB, environment=EnvironmentConfig(name="Pendulum-v1", horizon=2), learning=LearningConfig()
)


@pytest.fixture(scope="module")
def archive_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("replica") / "archive.sqlite"
    Archive(path).append_entries([create_genesis_entry(PENDULUM_JOB)])
    return path


@pytest.fixture
def compute_step(archive_path):
    follower = ArchiveFollower(archive_path)
    config = SimpleNamespace(data_path=archive_path.parent, archive_path=archive_path)
    learner = JobLearner(config, follower, SERVER_PRIVATE_KEY)
    learner._load_learner()
    gradients = 0.01 * np.random.default_rng(0).standard_normal(
        (9, follower.state.spec.block_size), np.float32
    )
    batch = GradientBatch(gradients, np.zeros(9, np.int64), np.arange(9), 1)
    return lambda: learner.compute_step(create_step_context(follower.archive), batch)


def raise_connection_error(*arguments, **options):
    raise ConnectionError


def test_failure_in_another_process_is_not_cached(archive_path, monkeypatch):
    job = capture_job(PENDULUM_JOB)
    arguments = job.config.learning, job.basis, job.task
    call = Archive(archive_path, read_only=True).get_coefficients(0), 0
    with ThreadPoolExecutor(1) as executor:

        def start_calls(calls):
            return [executor.submit(c.compute_result, Simulator(*arguments)).result for c in calls]

        simulator = PrefetchingSimulator(*arguments, SimpleNamespace(start_calls=start_calls))
        monkeypatch.setattr(PendulumEnv, "step", raise_connection_error)
        simulator.prefetch_results([], [call])
        with pytest.raises(ConnectionError):
            simulator.get_episodes(*call)
        monkeypatch.undo()
        simulator.prefetch_results([], [call])
        assert np.isfinite(simulator.get_episodes(*call).returns).all()


def test_task_that_stays_broken_after_an_error_is_replaced(compute_step, monkeypatch):
    def break_task(task, *arguments):
        task.start_episodes = raise_connection_error
        raise ConnectionError

    monkeypatch.setattr(GymnasiumTask, "start_episodes", break_task)
    with pytest.raises(ConnectionError):
        compute_step()
    monkeypatch.undo()
    assert compute_step().delta.any()


def test_task_that_raises_for_one_episode_gets_other_episodes(compute_step, monkeypatch):
    start_episodes, seeds = GymnasiumTask.start_episodes, []

    def fail_for_first_seed(task, population, member_indexes, episode_seeds):
        seeds.append(episode_seeds[0])
        if seeds[0] in episode_seeds:
            raise ArithmeticError
        return start_episodes(task, population, member_indexes, episode_seeds)

    monkeypatch.setattr(GymnasiumTask, "start_episodes", fail_for_first_seed)
    assert compute_step().delta.any()


@pytest.mark.parametrize("failure", ["reward", "observation", "step", "reset"])
def test_one_failed_episode_in_a_hundred_is_omitted(compute_step, monkeypatch, failure):
    reset, step = PendulumEnv.reset, PendulumEnv.step

    def reset_or_fail(environment, *, seed, options):
        environment.fails = seed % 100 == 7
        if environment.fails and failure == "reset":
            raise ArithmeticError
        return reset(environment, seed=seed)

    def step_or_fail(environment, action):
        result = list(step(environment, action))
        if environment.fails and failure == "step":
            raise ArithmeticError
        if environment.fails:
            result[["observation", "reward"].index(failure)] *= np.nan
        return tuple(result)

    monkeypatch.setattr(PendulumEnv, "reset", reset_or_fail)
    monkeypatch.setattr(PendulumEnv, "step", step_or_fail)
    result = compute_step()
    assert result.delta.any() and np.isfinite(list(result.diagnostics.values())).all()


@pytest.mark.parametrize("method_name", ["prepare_step", "prepare_rows", "compute_step"])
@pytest.mark.parametrize("failure_count", [1, 2])
def test_learner_whose_call_failed_is_never_called_again(
    archive_path, monkeypatch, method_name, failure_count
):
    """halfway-2. The second failure is that of the other seed."""
    failed_learners, called_learners = [], []

    def call_or_fail(learner, *arguments):
        called_learners.append(learner)
        if len(failed_learners) < failure_count:
            failed_learners.append(learner)
            raise MemoryError

    monkeypatch.setattr(NaturalGradientLearner, "prepare_step", lambda *arguments: None)
    monkeypatch.setattr(NaturalGradientLearner, method_name, call_or_fail)
    config = SimpleNamespace(data_path=archive_path.parent, archive_path=archive_path)
    learner = JobLearner(config, ArchiveFollower(archive_path), SERVER_PRIVATE_KEY)
    batch = GradientBatch(np.zeros((1, 1), np.float32), np.zeros(1, np.int64), np.arange(1), 0)
    arguments = {"prepare_step": [], "prepare_rows": [batch.base_versions], "compute_step": [batch]}
    for version in (0, 0, 1):
        with contextlib.suppress(MemoryError):
            context = SimpleNamespace(parent_version=version, round_index=version)
            getattr(learner, method_name)(context, *arguments[method_name])
    assert [called_learners.count(failed) for failed in failed_learners] == [1] * failure_count


def test_other_seed_does_not_get_the_whitened_rows_of_the_failed_one():
    def create_learner(seed):
        return SimpleNamespace(compute_step=(lambda _, batch: batch) if seed else raise_connection_error)

    rows, context = np.zeros((1, 1), np.float32), SimpleNamespace(parent_version=0, round_index=0)
    batch = GradientBatch(rows, np.zeros(1, np.int64), np.arange(1), 0, whitened_rows=rows)
    assert ReseedingLearner(create_learner, 0).compute_step(context, batch).whitened_rows is None

"""A large round's step depends neither on the order of its concurrent stages nor on the count of threads."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fleetgrad.arrays import MAX_SERIAL_ROW_COUNT
from fleetgrad.learning import concurrency
from fleetgrad.learning.defence.aggregate import MAX_SAMPLE_COUNT
from fleetgrad.learning.defence.covariance import RIDGE, Covariance
from fleetgrad.learning.interface import GradientBatch
from tests.learning.harness import Fleet, GroupedTask, TrackingTask
from tests.learning.test_refused_rows import append_oversized_rows

ROW_COUNT = MAX_SERIAL_ROW_COUNT + 176


class DelayingExecutor(ThreadPoolExecutor):
    def __init__(self, thread_count, seed):
        super().__init__(thread_count)
        self._random, self.call_count = random.Random(seed), 0

    def submit(self, function):
        self.call_count += 1
        delay_seconds = self._random.choice([0, 0, 0.002, 0.02])
        return super().submit(lambda: time.sleep(delay_seconds) or function())


def create_large_batch(fleet, lag):
    """A fifth of the rows collude."""
    batch = fleet.collect_batch(lag)
    gradients = batch.gradients[fleet.rng.integers(len(batch.gradients), size=(3, ROW_COUNT))].mean(axis=0)
    gradients += 0.3 * gradients.std() * fleet.rng.standard_normal(gradients.shape, np.float32)
    gradients[::5] = -gradients.mean(axis=0)
    versions = np.full(ROW_COUNT, batch.base_versions[0])
    return GradientBatch(gradients, versions, np.arange(ROW_COUNT), ROW_COUNT // 4)


def describe_result(result):
    return result.delta.tolist(), result.optimizer_state, result.diagnostics


@pytest.mark.parametrize("task", [TrackingTask(), GroupedTask()])
def test_step_equals_the_serial_step_of_a_new_learner_on_the_accepted_rows(task, monkeypatch):
    fleet = Fleet(task)
    monkeypatch.setattr(concurrency, "_has_blas_threads", lambda: False)
    for lag in (0, 1, 2, 1):
        batch = create_large_batch(fleet, lag)
        monkeypatch.setattr(concurrency, "count_threads", lambda: 1)
        fleet.restart_learner()
        expected = fleet.learner.compute_step(fleet.context, batch)
        assert expected.accepted.sum() > MAX_SERIAL_ROW_COUNT and (lag or expected.delta.any())
        monkeypatch.setattr(concurrency, "count_threads", lambda: 2)
        for seed, thread_count in enumerate((1, 2, 3, 3, 8)):
            fleet.learner.prepare_rows(fleet.context, batch.base_versions[:1] * (seed % 2))
            with DelayingExecutor(thread_count, seed + 10 * lag) as executor:
                monkeypatch.setattr(concurrency, "_get_executor", lambda _: executor)
                result = fleet.learner.compute_step(
                    fleet.context, append_oversized_rows(batch, seed, fleet.rng)
                )
            assert executor.call_count >= 4
            assert describe_result(result) == describe_result(expected)
        fleet.commit_step(expected)


def test_stage_raises_its_exception_in_the_caller_and_keeps_the_error_state():
    with np.errstate(divide="raise"):
        get_result = concurrency.start_stage(lambda: np.ones(1) / 0, ROW_COUNT)
        with pytest.raises(FloatingPointError):
            get_result()


def test_stage_runs_in_the_caller_if_blas_has_threads(monkeypatch):
    monkeypatch.setattr(concurrency, "_has_blas_threads", lambda: True)
    assert concurrency.start_stage(threading.get_ident, ROW_COUNT)() == threading.get_ident()


def test_threads_can_solve_with_one_factorization():
    deviations = np.random.default_rng(0).standard_normal((64, 200), np.float32)
    covariance = Covariance(deviations * np.geomspace(0.01, 1, 64, dtype=np.float32)[:, None])
    expected = covariance.solve_damped(RIDGE, deviations)
    with ThreadPoolExecutor(4) as executor:
        solutions = list(executor.map(lambda _: covariance.solve_damped(RIDGE, deviations), range(400)))
    assert all(np.array_equal(solution, expected) for solution in solutions)


@pytest.mark.parametrize("distinct_count", [1, 2, 20, MAX_SAMPLE_COUNT])
@pytest.mark.parametrize("is_orthogonal", [False, True])
def test_leading_axes_of_a_full_sample_have_the_largest_variances(distinct_count, is_orthogonal):
    shape = MAX_SAMPLE_COUNT, 500
    rows = np.eye(*shape) if is_orthogonal else np.random.default_rng(0).standard_normal(shape) / 23
    rows = rows[np.arange(MAX_SAMPLE_COUNT) % distinct_count].astype(np.float32)
    deviations = rows - rows.mean(axis=0)
    axes, gram = Covariance(deviations).get_row_axes(), deviations @ deviations.T / len(rows)
    np.testing.assert_allclose(axes.T @ axes, np.eye(16), atol=1e-3)
    np.testing.assert_allclose(np.vecdot(axes.T, axes.T @ gram), np.linalg.eigvalsh(gram)[-16:], atol=1e-5)

"""Rounds above MAX_SERIAL_ROW_COUNT are processed in chunks, with the results of the serial code."""

import numpy as np

from fleetgrad import arrays
from fleetgrad.learning.optimizer.metric import Metric
from fleetgrad.policy.quantizer import decode_gradients, encode_gradient
from tests.learning.harness import Fleet

ROW_COUNT = arrays.MAX_SERIAL_ROW_COUNT + 100


def use_small_chunks(monkeypatch):
    monkeypatch.setattr(arrays, "MAX_SERIAL_ROW_COUNT", 7)
    monkeypatch.setattr(arrays, "_CHUNK_ROW_COUNT", 7)


def test_large_matrix_whitens_exactly_like_its_parts_in_any_order():
    rows = np.random.default_rng(0).standard_normal((ROW_COUNT, 401), np.float32)
    metric = Metric(rows[:300].T @ rows[:300] / 300, 0.1)
    whitened, indexes = metric.whiten_rows(rows), np.random.default_rng(1).permutation(ROW_COUNT)
    np.testing.assert_allclose(whitened, metric.whiten_gradients(rows), atol=1e-4)
    for part in np.split(indexes, [1, 8, 300]):
        np.testing.assert_array_equal(metric.whiten_rows(rows[part]), whitened[part])


def test_large_batch_decodes_like_single_payloads():
    spec, rng = Fleet().basis.spec, np.random.default_rng(0)
    payloads = [encode_gradient(spec, row, rng) for row in rng.standard_normal((ROW_COUNT, spec.block_size))]
    expected = np.vstack([decode_gradients(spec, [payload]) for payload in payloads])
    np.testing.assert_array_equal(decode_gradients(spec, payloads), expected)


def test_chunks_do_not_change_a_training_run(monkeypatch):
    def train_policy():
        fleet = Fleet()
        result = fleet.train_policy(6, lag=1, attack=lambda gradients: -gradients.mean(axis=0))
        return result.accepted, fleet.evaluate_gain()

    expected_accepted, expected_gain = train_policy()
    use_small_chunks(monkeypatch)
    accepted, gain = train_policy()
    np.testing.assert_array_equal(accepted, expected_accepted)
    np.testing.assert_allclose(gain, expected_gain, atol=1e-3)

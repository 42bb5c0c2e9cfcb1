import numpy as np
import pytest

from fleetgrad.policy.heads import CategoricalHead, GaussianHead

OUTPUTS = np.array([[0.3, -1.2, 0.8]])
HEADS = [GaussianHead(0.2), CategoricalHead()]


def differentiate(compute_value):
    return [
        (compute_value(OUTPUTS + step) - compute_value(OUTPUTS - step))[0] / 2e-5 for step in 1e-5 * np.eye(3)
    ]


@pytest.mark.parametrize("head", HEADS)
def test_gradients_match_finite_differences(head):
    sample = head.draw_samples(OUTPUTS, np.random.default_rng(0))
    expected = differentiate(lambda outputs: head.compute_log_probabilities(outputs, sample))
    np.testing.assert_allclose(head.compute_scores(OUTPUTS, sample)[0], expected, rtol=1e-5)
    expected = differentiate(lambda outputs: head.compute_divergences(OUTPUTS / 2, outputs))
    np.testing.assert_allclose(
        head.compute_divergence_gradients(OUTPUTS / 2, OUTPUTS)[0], expected, rtol=1e-5
    )


@pytest.mark.parametrize("head", HEADS)
def test_scores_have_zero_mean_and_the_covariance_of_the_fisher_factors(head):
    outputs, rng = OUTPUTS.repeat(100_000, axis=0), np.random.default_rng(0)
    scores = head.compute_scores(outputs, head.draw_samples(outputs, rng))
    factors = head.draw_fisher_factors(outputs, rng)
    assert np.abs(scores.mean(axis=0) / scores.std(axis=0)).max() < 0.015
    expected = factors.T @ factors
    np.testing.assert_allclose(scores.T @ scores, expected, atol=0.02 * expected.max())


def test_saturated_mean_still_explores_inside_the_action_range():
    head, outputs = GaussianHead(0.15), np.full((10_000, 1), 1e3)
    actions = head.convert_to_actions(head.draw_samples(outputs, np.random.default_rng(0)))
    assert (head.select_actions(outputs) == 1).all()
    assert actions.max() == 1
    assert (actions < 1).mean() == pytest.approx(0.048, abs=0.01)  # P(Z < -0.25 / 0.15)

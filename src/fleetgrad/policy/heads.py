"""Action distributions over the network's linear output, which has shape (rows, action_size)."""

from typing import Any, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fleetgrad.arrays import FloatArray
from fleetgrad.policy.spec import PolicySpec

SampleArray: TypeAlias = NDArray[Any]
"""Float32 with shape (rows, action_size) if continuous, integer with shape (rows,) if discrete."""

MEAN_LIMIT = 1.25


class ActionHead(Protocol):
    def select_actions(self, outputs: FloatArray) -> SampleArray:
        """Return the deployed, deterministic actions."""

    def draw_samples(self, outputs: FloatArray, rng: np.random.Generator) -> SampleArray:
        """Draw one exploratory sample per row."""

    def convert_to_actions(self, samples: SampleArray) -> SampleArray:
        """Return the actions that the environment receives for `samples`."""

    def compute_log_probabilities(self, outputs: FloatArray, samples: SampleArray) -> FloatArray:
        """Return each sample's log density, up to a constant."""

    def compute_scores(self, outputs: FloatArray, samples: SampleArray) -> FloatArray:
        """Return the gradient of each sample's log density with respect to `outputs`."""

    def compute_divergences(self, base_outputs: FloatArray, outputs: FloatArray) -> FloatArray:
        """Return KL(base || other) for each row."""

    def compute_divergence_gradients(self, base_outputs: FloatArray, outputs: FloatArray) -> FloatArray:
        """Return the gradient of `compute_divergences` with respect to `outputs`."""

    def draw_fisher_factors(self, outputs: FloatArray, rng: np.random.Generator) -> FloatArray:
        """Draw one vector per row whose expected outer product is the Fisher matrix of that row's output."""


class GaussianHead:
    """A Gaussian with a fixed standard deviation, clipped to [-1, 1] by `convert_to_actions`.

    The mean is MEAN_LIMIT * output / sqrt(1 + output^2). It can reach a bound, but never passes it by more
    than 0.25, so samples keep falling inside the range and the policy gradient does not vanish.
    """

    def __init__(self, action_std: float) -> None:
        self._action_std = action_std

    def select_actions(self, outputs: FloatArray) -> SampleArray:
        return self.convert_to_actions(self.compute_means(outputs))

    def draw_samples(self, outputs: FloatArray, rng: np.random.Generator) -> SampleArray:
        return self.compute_means(outputs) + self._action_std * rng.standard_normal(outputs.shape, np.float32)

    def convert_to_actions(self, samples: SampleArray) -> SampleArray:
        return np.clip(samples, -1, 1)

    def compute_log_probabilities(self, outputs: FloatArray, samples: SampleArray) -> FloatArray:
        squares: FloatArray = np.square(samples - self.compute_means(outputs)).sum(axis=1)
        return squares / (-2 * self._action_std**2)

    def compute_scores(self, outputs: FloatArray, samples: SampleArray) -> FloatArray:
        errors: FloatArray = samples - self.compute_means(outputs)
        return errors * self.compute_slopes(outputs) / self._action_std**2

    def compute_divergences(self, base_outputs: FloatArray, outputs: FloatArray) -> FloatArray:
        return -self.compute_log_probabilities(outputs, self.compute_means(base_outputs))

    def compute_divergence_gradients(self, base_outputs: FloatArray, outputs: FloatArray) -> FloatArray:
        return -self.compute_scores(outputs, self.compute_means(base_outputs))

    def draw_fisher_factors(self, outputs: FloatArray, rng: np.random.Generator) -> FloatArray:
        return _draw_signs(outputs, rng) * self.compute_slopes(outputs) / self._action_std

    @staticmethod
    def compute_means(outputs: FloatArray) -> FloatArray:
        return MEAN_LIMIT * outputs * (1 + outputs**2) ** -0.5

    @staticmethod
    def compute_slopes(outputs: FloatArray) -> FloatArray:
        return MEAN_LIMIT * (1 + outputs**2) ** -1.5


class CategoricalHead:
    """A softmax over the outputs."""

    def select_actions(self, outputs: FloatArray) -> SampleArray:
        indexes: SampleArray = outputs.argmax(axis=1)
        return indexes

    def draw_samples(self, outputs: FloatArray, rng: np.random.Generator) -> SampleArray:
        return self.select_actions(outputs + rng.gumbel(size=outputs.shape))

    def convert_to_actions(self, samples: SampleArray) -> SampleArray:
        return samples

    def compute_log_probabilities(self, outputs: FloatArray, samples: SampleArray) -> FloatArray:
        return _compute_log_softmax(outputs)[np.arange(len(outputs)), samples]

    def compute_scores(self, outputs: FloatArray, samples: SampleArray) -> FloatArray:
        scores = -np.exp(_compute_log_softmax(outputs))
        scores[np.arange(len(outputs)), samples] += 1
        return scores

    def compute_divergences(self, base_outputs: FloatArray, outputs: FloatArray) -> FloatArray:
        base_logarithms = _compute_log_softmax(base_outputs)
        terms = np.exp(base_logarithms) * (base_logarithms - _compute_log_softmax(outputs))
        divergences: FloatArray = terms.sum(axis=1)
        return divergences

    def compute_divergence_gradients(self, base_outputs: FloatArray, outputs: FloatArray) -> FloatArray:
        return np.exp(_compute_log_softmax(outputs)) - np.exp(_compute_log_softmax(base_outputs))

    def draw_fisher_factors(self, outputs: FloatArray, rng: np.random.Generator) -> FloatArray:
        probabilities = np.exp(_compute_log_softmax(outputs))
        weights = np.sqrt(probabilities) * _draw_signs(outputs, rng)
        factors: FloatArray = weights - probabilities * weights.sum(axis=1, keepdims=True)
        return factors


def create_head(spec: PolicySpec) -> ActionHead:
    return CategoricalHead() if spec.action_kind == "discrete" else GaussianHead(spec.action_std)


def _draw_signs(outputs: FloatArray, rng: np.random.Generator) -> FloatArray:
    return rng.choice(np.array([-1, 1], outputs.dtype), outputs.shape)


def _compute_log_softmax(outputs: FloatArray) -> FloatArray:
    shifted = outputs - outputs.max(axis=1, keepdims=True)
    logarithms: FloatArray = shifted - np.log(np.exp(shifted).sum(axis=1, keepdims=True))
    return logarithms

"""The policy network: a tanh multilayer perceptron over a flat float32 parameter vector.

Each layer is a row-major (input_size + 1, output_size) matrix whose last row is the bias.
"""

from collections.abc import Sequence

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.spec import PolicySpec

_TILE_VALUE_COUNT = 2**15


def split_layers(spec: PolicySpec, parameters: FloatArray) -> list[FloatArray]:
    """Return a view of each layer's matrix."""
    layers = []
    offset = 0
    for input_size, output_size in spec.layer_shapes:
        size = (input_size + 1) * output_size
        layers.append(parameters[offset : offset + size].reshape(input_size + 1, output_size))
        offset += size
    return layers


def compute_activations(layers: Sequence[FloatArray], observations: FloatArray) -> list[FloatArray]:
    """Return the input of every layer, followed by the network's linear output."""
    activations: list[FloatArray] = [np.asarray(observations, np.float32)]
    for layer_index, layer in enumerate(layers):
        values = activations[-1] @ layer[:-1]
        values += layer[-1]
        activations.append(values if layer_index == len(layers) - 1 else np.tanh(values, out=values))
    return activations


def backpropagate(
    layers: Sequence[FloatArray], inputs: Sequence[FloatArray], output_gradients: FloatArray
) -> list[FloatArray]:
    """Return the gradient at each layer's linear output, one row per sample, given each layer's input."""
    deltas = [output_gradients.astype(np.float32, copy=False)]
    for layer_index in range(len(layers) - 1, 0, -1):
        delta = np.dot(deltas[0], layers[layer_index][:-1].T)
        _multiply_by_tanh_slopes(delta, inputs[layer_index])
        deltas.insert(0, delta)
    return deltas


def _multiply_by_tanh_slopes(values: FloatArray, tanh_outputs: FloatArray) -> None:
    """Multiply `values` by 1 - `tanh_outputs`^2, in tiles whose slopes stay in the L2 cache."""
    tile_row_count = max(_TILE_VALUE_COUNT // values.shape[1], 1)
    for start in range(0, len(values), tile_row_count):
        rows = slice(start, start + tile_row_count)
        slopes = np.square(tanh_outputs[rows])
        values[rows] *= np.subtract(1, slopes, out=slopes)


def compute_parameter_gradient(
    spec: PolicySpec, parameters: FloatArray, inputs: Sequence[FloatArray], output_gradients: FloatArray
) -> FloatArray:
    """Return the gradient of sum(output_gradients * outputs) with respect to all parameters."""
    deltas = backpropagate(split_layers(spec, parameters), inputs, output_gradients)
    return sum_sample_gradients(spec, inputs, deltas)


def sum_sample_gradients(
    spec: PolicySpec, inputs: Sequence[FloatArray], deltas: Sequence[FloatArray]
) -> FloatArray:
    """Return the gradient over all parameters from each layer's inputs and the result of `backpropagate`."""
    gradient = np.empty(spec.parameter_count, np.float32)
    for layer, layer_input, delta in zip(split_layers(spec, gradient), inputs, deltas, strict=False):
        np.matmul(layer_input.T, delta, out=layer[:-1])
        delta.sum(axis=0, out=layer[-1])
    return gradient


def compute_outputs(spec: PolicySpec, parameters: FloatArray, observations: FloatArray) -> FloatArray:
    """Return the network's linear output, with shape (rows, action_size)."""
    return compute_activations(split_layers(spec, parameters), observations)[-1]


def select_actions(
    spec: PolicySpec, parameters: FloatArray, observations: FloatArray
) -> FloatArray | IntArray:
    """Return the deployed, deterministic action for each row of `observations`."""
    return create_head(spec).select_actions(compute_outputs(spec, parameters, observations))

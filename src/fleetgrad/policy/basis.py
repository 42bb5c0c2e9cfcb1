"""The seeded Walsh basis that splits the parameters into blocks of about one coefficient per neuron.

Layer l is a row-major matrix with one row per input, then the bias row, and one column per neuron. Its rows
are split into groups of `block_count`. Each (layer, group, neuron), in that order, has one coefficient in
every block. For row j = group * block_count + r and neuron i:

    weight[j, i] = initial[j, i] + scale[l] * sign[j, i] * lattice_step
                   * sum over blocks b of (-1)^popcount(b & r) * coefficient[b][l, group, i]

    scale[l] = 1 / sqrt(min(rows, block_count)), times OUTPUT_SCALE / sqrt(rows) in the output layer

The Walsh matrix is invertible, so the blocks together span every parameter. A coefficient changes one neuron
only, so the Jacobian of the output with respect to a block costs one matrix product per layer.

Parameter p of the flat vector takes output p of SplitMix64(seed). `sign` is -1 if bit 0 is set. Its draw is
u = (word >> 40) / 2^23 - 1 in the bias row and u * sqrt(3 / rows) elsewhere. Hidden neurons 2k and 2k + 1 are
partners; an observation, the bias and an unpaired last neuron are their own partners. Then `initial[j, i]` is

    hidden layer, even i:  draw[j, i]
    hidden layer, odd i:   draw[partner(j), i - 1]
    output layer:          (draw[j, i] - draw[partner(j), i]) / sqrt(2)

Partners have equal activations and opposite output weights, so version 0 outputs zero although its output
weights are large. Large output weights keep the hidden layers' changes small, and so the steps nearly linear.
"""

import hashlib
import math
from collections.abc import Iterator, Sequence

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.generator import generate_words
from fleetgrad.policy.network import split_layers
from fleetgrad.policy.spec import PolicySpec

OUTPUT_SCALE = 4.0


def compute_walsh_signs(block_indexes: Sequence[int], row_count: int) -> FloatArray:
    """Return (-1)^popcount(block_index & row), with shape (row_count, len(block_indexes))."""
    parities = np.bitwise_count(np.arange(row_count)[:, None] & np.asarray(block_indexes, np.int64)) & 1
    return np.where(parities, -1.0, 1.0)


def compute_parameter_digest(parameters: FloatArray) -> str:
    """Return the value of `PolicySpec.initial_weights_digest` for `parameters`."""
    return hashlib.blake2b(parameters.astype("<f4").tobytes(), digest_size=16).hexdigest()


def _generate_initial_parameters(spec: PolicySpec, draws: FloatArray) -> FloatArray:
    """Turn uniform `draws` in [-1, 1) into the initial parameters, in place."""
    for layer_index, layer in enumerate(split_layers(spec, draws)):
        layer[:-1] *= math.sqrt(3 / len(layer))
        partners = np.arange(len(layer))
        if layer_index > 0:
            partners[: (len(layer) - 1) // 2 * 2] ^= 1
        if layer_index < len(spec.hidden_sizes):
            layer[:, 1::2] = layer[partners, :-1:2]
        else:
            layer[:] = (layer - layer[partners]) / math.sqrt(2)
    return draws


class BlockBasis:
    """Maps integer coefficients to parameters, and full gradients to one block."""

    def __init__(self, spec: PolicySpec, initial_parameters: FloatArray | None = None) -> None:
        self.spec = spec
        words = generate_words(spec.seed, spec.parameter_count)
        scaled_signs = np.where(words & 1, -1.0, 1.0)
        layers = split_layers(spec, scaled_signs)
        for layer in layers:
            layer /= math.sqrt(min(len(layer), spec.block_count))
        layers[-1] *= OUTPUT_SCALE / math.sqrt(len(layers[-1]))
        if initial_parameters is None:
            initial_parameters = _generate_initial_parameters(spec, (words >> 40) / 2**23 - 1)
        self.initial_parameters = np.array(initial_parameters, np.float32)
        if self.initial_parameters.shape != (spec.parameter_count,):
            raise ValueError(
                f"initial_parameters has shape {self.initial_parameters.shape}, "
                f"expected ({spec.parameter_count},)"
            )
        digest = compute_parameter_digest(self.initial_parameters)
        if spec.initial_weights_digest not in ("", digest):
            raise InputError(
                f"the initial parameters have digest {digest}, but initial_weights_digest="
                f"{spec.initial_weights_digest}; pass the cluster's imported parameters to BlockBasis"
            )
        self._scaled_signs = scaled_signs.astype(np.float32)
        self._directions: dict[int, FloatArray] = {}

    def reconstruct(self, coefficients: Coefficients) -> FloatArray:
        """Return the float32 parameters of a policy version."""
        blocks = coefficients.blocks
        if not blocks:
            return self.initial_parameters.copy()
        values = np.array(list(blocks.values()), np.float64)
        longest_group = min(self.spec.block_count, max(size for size, _ in self.spec.layer_shapes) + 1)
        walsh_signs = compute_walsh_signs(list(blocks), longest_group)
        parameters = np.empty(self.spec.parameter_count, np.float32)
        layers = split_layers(self.spec, parameters)
        for layer_index, rows, columns in self._iterate_groups():
            # Sums of integers are exact in float64, so the result does not depend on the BLAS library.
            layers[layer_index][rows] = walsh_signs[: rows.stop - rows.start] @ values[:, columns]
        parameters *= np.float32(self.spec.lattice_step)
        parameters *= self._scaled_signs
        parameters += self.initial_parameters
        return parameters

    def project(self, full_gradient: FloatArray, block_index: int) -> FloatArray:
        """Return the gradient with respect to a block's real coefficients (integers times lattice_step)."""
        direction = self._get_direction(block_index)
        if self.spec.block_count == 1:
            return (full_gradient * direction).astype(np.float32, copy=False)
        layers, directions = split_layers(self.spec, full_gradient), split_layers(self.spec, direction)
        result = np.empty(self.spec.block_size, np.float32)
        for layer_index, rows, columns in self._iterate_groups():
            result[columns] = np.einsum("ji,ji->i", layers[layer_index][rows], directions[layer_index][rows])
        return result

    def expand(self, values: FloatArray, block_index: int) -> FloatArray:
        """Return the change of the parameters for real coefficient `values`: the transpose of `project`."""
        result = np.empty(self.spec.parameter_count, np.float32)
        layers = split_layers(self.spec, result)
        for layer_index, rows, columns in self._iterate_groups():
            layers[layer_index][rows] = values[columns]
        result *= self._get_direction(block_index)
        return result

    def project_samples(
        self, inputs: Sequence[FloatArray], deltas: Sequence[FloatArray], block_index: int
    ) -> FloatArray:
        """Return each sample's block gradient, with shape (samples, block_size), without a full gradient.

        `inputs[l]` is the input of layer l and `deltas[l]` the gradient at its output, one row per sample.
        """
        directions = split_layers(self.spec, self._get_direction(block_index))
        result = np.empty((len(inputs[0]), self.spec.block_size), np.float32)
        for layer_index, rows, columns in self._iterate_groups():
            direction = directions[layer_index]
            sums = inputs[layer_index][:, rows] @ direction[:-1][rows]
            if rows.stop == len(direction):
                sums += direction[-1]
            np.multiply(sums, deltas[layer_index], out=result[:, columns])
        return result

    def _get_direction(self, block_index: int) -> FloatArray:
        """Return the change of the parameters when every real coefficient of a block grows by one."""
        direction = self._directions.get(block_index)
        if direction is None:
            direction = self._scaled_signs.copy()
            for layer in split_layers(self.spec, direction):
                layer *= compute_walsh_signs([block_index], len(layer))
            # An agent uses at most two blocks at a time, at a rotation.
            self._directions = {**dict(list(self._directions.items())[-2:]), block_index: direction}
        return direction

    def _iterate_groups(self) -> Iterator[tuple[int, slice, slice]]:
        """Yield (layer index, the group's rows in the layer, the group's coefficients in a block)."""
        offset = 0
        for layer_index, (input_size, output_size) in enumerate(self.spec.layer_shapes):
            for start in range(0, input_size + 1, self.spec.block_count):
                stop = min(start + self.spec.block_count, input_size + 1)
                yield layer_index, slice(start, stop), slice(offset, offset + output_size)
                offset += output_size

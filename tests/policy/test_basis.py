from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.errors import InputError
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.generator import generate_words
from fleetgrad.policy.network import (
    backpropagate,
    compute_activations,
    compute_outputs,
    compute_parameter_gradient,
    split_layers,
)
from fleetgrad.policy.spec import PolicySpec

SHAPES = [((), 1), ((7,), 1), ((6, 5), 4), ((9, 8), 16)]


def create_basis(hidden_sizes, block_count):
    return BlockBasis(PolicySpec(5, 2, "continuous", hidden_sizes, 3, block_count, 2**-6, 4))


def test_generator_matches_the_published_splitmix64_outputs():
    assert generate_words(1234567, 3).tolist() == [
        6457827717110365317,
        3203168211198807973,
        9817491932198370423,
    ]


@pytest.mark.parametrize(("hidden_sizes", "block_count"), SHAPES)
def test_blocks_span_every_parameter(hidden_sizes, block_count):
    basis = create_basis(hidden_sizes, block_count)
    units = np.eye(basis.spec.block_size)
    directions = [basis.expand(unit, block_index) for block_index in range(block_count) for unit in units]
    assert np.linalg.matrix_rank(np.array(directions)) == basis.spec.parameter_count


@pytest.mark.parametrize(("hidden_sizes", "block_count"), SHAPES)
def test_projection_is_the_transpose_of_reconstruction(hidden_sizes, block_count):
    basis, rng = create_basis(hidden_sizes, block_count), np.random.default_rng(0)
    spec = basis.spec
    deltas = {index: rng.integers(-50, 50, spec.block_size) for index in {0, block_count - 1}}
    change = basis.reconstruct(Coefficients(spec.block_size).add_deltas(deltas)) - basis.initial_parameters
    gradient = rng.standard_normal(spec.parameter_count, np.float32)
    expected = (
        sum(basis.project(gradient, index) @ delta for index, delta in deltas.items()) * spec.lattice_step
    )
    assert gradient @ change == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize(("hidden_sizes", "block_count"), SHAPES)
def test_per_sample_projection_matches_the_full_gradient(hidden_sizes, block_count):
    basis, rng = create_basis(hidden_sizes, block_count), np.random.default_rng(0)
    layers = split_layers(basis.spec, basis.initial_parameters)
    activations = compute_activations(layers, rng.standard_normal((3, 5)))
    weights = rng.standard_normal((3, 2), np.float32)
    samples = basis.project_samples(activations, backpropagate(layers, activations, weights), block_count - 1)
    gradient = compute_parameter_gradient(basis.spec, basis.initial_parameters, activations, weights)
    np.testing.assert_allclose(samples.sum(axis=0), basis.project(gradient, block_count - 1), atol=1e-5)


@pytest.mark.parametrize(("hidden_sizes", "block_count"), SHAPES)
def test_version_zero_outputs_zero(hidden_sizes, block_count):
    basis = create_basis(hidden_sizes, block_count)
    observations = np.random.default_rng(0).standard_normal((20, 5))
    assert np.abs(compute_outputs(basis.spec, basis.initial_parameters, observations)).max() < 1e-6


def test_initial_parameters_of_the_wrong_size_are_refused():
    with pytest.raises(ValueError, match=r"shape \(3,\), expected \(12,\)"):
        BlockBasis(create_basis((), 1).spec, np.zeros(3))


@pytest.mark.parametrize("parameters", [None, np.ones(12)])
def test_initial_parameters_must_match_the_digest_of_the_spec(parameters):
    spec = replace(create_basis((), 1).spec, initial_weights_digest="00" * 16)
    with pytest.raises(InputError, match="initial_weights_digest=0000"):
        BlockBasis(spec, parameters)

"""The basis of an algorithm that exchanges full gradients and full policies."""

from dataclasses import replace

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.errors import FleetgradError
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients

_LATTICE_STEP = 2**-22
"""Int32 coefficients then cover weight changes of up to 512, at about the resolution of float32."""


class ParameterBasis(BlockBasis):
    """The initial policy of `basis`, with one block whose coefficients are the parameters themselves."""

    def __init__(self, basis: BlockBasis) -> None:
        spec = replace(basis.spec, block_count=1, lattice_step=_LATTICE_STEP)
        super().__init__(spec, basis.initial_parameters)
        self._scaled_signs = np.ones(spec.parameter_count, np.float32)

    def reconstruct(self, coefficients: Coefficients) -> FloatArray:
        return self.initial_parameters + (coefficients.get_block(0) * _LATTICE_STEP).astype(np.float32)

    def project(self, full_gradient: FloatArray, block_index: int) -> FloatArray:
        return full_gradient

    def expand(self, values: FloatArray, block_index: int) -> FloatArray:
        return values

    def compute_delta(self, parent: Coefficients, parameters: FloatArray) -> IntArray:
        """Return the change of the coefficients that turns `parent` into `parameters`."""
        values = np.rint((parameters.astype(np.float64) - self.initial_parameters) / _LATTICE_STEP)
        if not (np.abs(values) <= np.iinfo(np.int32).max).all():
            raise FleetgradError(
                f"fedpg-br diverged: a parameter changed by {np.abs(values).max() * _LATTICE_STEP:.3g}; "
                "lower fedpg_br.learning_rate"
            )
        delta: IntArray = values.astype(np.int64) - parent.get_block(0)
        return delta

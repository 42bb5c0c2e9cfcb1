"""Everything that a step needs to know about its reference policy, the parent, before gradients arrive."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.metric import Metric
from fleetgrad.learning.paired_rollouts import PairedRollouts
from fleetgrad.learning.schedule import Schedule
from fleetgrad.learning.states import ReferenceStates
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.quantizer import get_relative_noise

_MIN_TRACE = 3.0
"""A Fisher matrix with a smaller trace gets the ridge of one with this trace."""
_MAX_NOISE_RATIO = 2.0
"""Bounds the whitened variance of the encoding noise, relative to that of the gradient."""
_STATE_COUNT = 1024
_FIXED_STEP_COUNT = 6144
_MIN_FIXED_EPISODE_COUNT = 16
_MAX_STATE_BATCHES = 4
_MIN_FISHER_WEIGHT = 0.15
_OBSOLETE_DIVERGENCE = 0.02
"""A step of this size replaces the running mean of the Fisher matrix entirely."""


class Reference:
    """`previous` is the last reference that this process built, usually that of the version before.

    Raises `FloatingPointError` if the simulator's observations are not finite.
    """

    def __init__(
        self,
        config: LearningConfig,
        basis: BlockBasis,
        task: Task,
        context: StepContext,
        schedule: Schedule,
        previous: "Reference | None",
        rng: np.random.Generator,
    ) -> None:
        self._basis, self._task = basis, task
        self.context: StepContext = context
        self.parameters: FloatArray = self._reconstruct_version(context.parent_version)
        self._damping = schedule.get_damping(config)
        self.episode_length: float = previous.episode_length if previous else float(task.horizon)
        fisher_weight = 1.0
        if previous and previous.context.block_index == context.block_index:
            divergence = previous.states.estimate_divergence(self.parameters)
            fisher_weight = min(max(divergence / _OBSOLETE_DIVERGENCE, _MIN_FISHER_WEIGHT), 1)
        batches = []
        for _ in range(round(_MAX_STATE_BATCHES * fisher_weight)):
            batches.append(
                ReferenceStates(basis, task, self.parameters, _STATE_COUNT, self.episode_length, rng)
            )
            self.episode_length = batches[-1].mean_episode_length
        self.states: ReferenceStates = batches[-1]
        fisher = np.zeros((basis.spec.block_size,) * 2, np.float32)
        for states in batches:
            fisher += states.compute_fisher(context.block_index, context.block_index)
        fisher *= fisher_weight / len(batches)
        if previous and fisher_weight < 1:
            fisher += (1 - fisher_weight) * previous.metric.fisher
        if not np.isfinite(fisher.trace()):
            raise FloatingPointError("the Fisher matrix is not finite")
        self.metric: Metric = self.create_metric(fisher)

        self.transition: FloatArray | None = None
        """After a rotation, predicts a whitened gradient in the active block from one in the block before."""
        if previous and previous.context.block_index != context.block_index:
            cross = np.mean(
                [s.compute_fisher(previous.context.block_index, context.block_index) for s in batches], axis=0
            )
            self.transition = previous.metric.whiten_gradients(self.metric.whiten_gradients(cross).T).T

        self.rollouts = PairedRollouts(
            basis, task, config, self.parameters, context.block_index, self.episode_length, rng
        )
        self.gradient_scale: float = (self.episode_length * config.episodes_per_gradient) ** 0.5
        """A whitened gradient over its mean normalized advantage: the square root of its step count."""
        self._base_outputs: dict[int, FloatArray] = {0: self.states.outputs}
        self._base_divergences: dict[int, float] = {0: 0.0}

    def measure_fixed_returns(self) -> FloatArray:
        """Return the deployed policy's returns on simulator episodes that are the same for every version."""
        indexes = np.arange(max(_FIXED_STEP_COUNT // self._task.horizon, _MIN_FIXED_EPISODE_COUNT))
        return evaluate_returns(self._basis.spec, self.parameters, self._task, indexes, indexes, "simulator")

    def create_metric(self, fisher: FloatArray) -> Metric:
        """Raise the damping if `fisher` is small or has a low rank.

        A small one, as of discrete actions, asks for changes of the coefficients that are far from linear. In
        the null space of one of low rank, a step is only encoding noise.
        """
        noise = get_relative_noise(self._basis.spec)
        damping = self._damping * _MIN_TRACE / float(np.clip(fisher.trace(), 1e-6, _MIN_TRACE))
        metric = Metric(fisher, damping, noise)
        min_damping = noise * len(fisher) / (_MAX_NOISE_RATIO * metric.effective_rank)
        return metric if min_damping <= damping else Metric(fisher, min_damping, noise)

    def get_base_outputs(self, lag: int) -> FloatArray:
        """Return the outputs on `states` of the version `lag` before the parent."""
        if lag not in self._base_outputs:
            parameters = self._reconstruct_version(self.context.parent_version - lag)
            self._base_outputs[lag] = self.states.compute_outputs(parameters)
        return self._base_outputs[lag]

    def get_base_divergence(self, lag: int) -> float:
        """Return an estimate of the divergence between the parent and the version `lag` before it."""
        if lag not in self._base_divergences:
            parameters = self._reconstruct_version(self.context.parent_version - lag)
            self._base_divergences[lag] = self.states.estimate_divergence(parameters)
        return self._base_divergences[lag]

    def compute_displacement(self, lag: int) -> FloatArray:
        """Return the metric times the change of the coefficients over the last `lag` versions."""
        context, states = self.context, self.states
        parent = context.history.get_coefficients(context.parent_version)
        deltas = parent.compute_deltas_from(context.history.get_coefficients(context.parent_version - lag))
        displacement = np.zeros(parent.block_size, np.float32)
        for block_index, delta in deltas.items():
            values = delta.astype(np.float32) * self._basis.spec.lattice_step
            if block_index == context.block_index:
                displacement += self.metric.fisher @ values + self.metric.ridge * values
            else:
                shifts = states.get_fisher_factors(block_index) @ values
                displacement += shifts @ states.get_fisher_factors(context.block_index)
        return displacement

    def _reconstruct_version(self, version: int) -> FloatArray:
        return self._basis.reconstruct(self.context.history.get_coefficients(version))

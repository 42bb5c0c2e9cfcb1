"""Builds the basis and the learner that a configuration names."""

from dataclasses import replace
from pathlib import Path
from typing import TypeVar

from fleetgrad.config.learning import MAX_BLOCK_COUNT, LearningConfig, PolicyConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.config.weights_file import read_parameters
from fleetgrad.envs.exported_weights import verify_export
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.learning.interface import IncrementalLearner
from fleetgrad.learning.learner import NaturalGradientLearner
from fleetgrad.learning.simulator import Simulator
from fleetgrad.policy.basis import BlockBasis, compute_parameter_digest
from fleetgrad.policy.quantizer import get_encoded_size
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.messages import MAX_BLOCKS_PER_SUBMISSION, MAX_GRADIENT_BYTES_PER_SUBMISSION

_DEFAULT_ACTION_STD = 0.3
_MAX_AUTOMATIC_BLOCK_SIZE = 1024
"""The learner estimates and factors a matrix of this width in every round."""
_PATHWISE_EPISODE_COUNT = 4
_MIN_EPISODE_COUNT, _MAX_EPISODE_COUNT = 8, 64
_STEPS_PER_GRADIENT = 32_000
"""A controller keeps the activations of all these steps: 115 MB for the default network."""

JobType = TypeVar("JobType", bound=JobConfig)


def choose_block_count(spec: PolicySpec) -> int:
    """Return the fewest blocks that fit a datagram and the learner, or else the fewest of the least size."""
    candidates = [replace(spec, block_count=2**exponent) for exponent in range(MAX_BLOCK_COUNT.bit_length())]
    max_bytes = MAX_GRADIENT_BYTES_PER_SUBMISSION // MAX_BLOCKS_PER_SUBMISSION
    return next(
        candidate.block_count
        for candidate in candidates
        if (candidate.block_size <= _MAX_AUTOMATIC_BLOCK_SIZE and get_encoded_size(candidate) <= max_bytes)
        or candidate.block_size == candidates[-1].block_size
    )


def choose_episode_count(task: Task) -> int:
    if getattr(task, "has_derivatives", False):
        return _PATHWISE_EPISODE_COUNT
    return min(max(_STEPS_PER_GRADIENT // task.horizon, _MIN_EPISODE_COUNT), _MAX_EPISODE_COUNT)


def resolve_job(job: JobType, task: Task) -> JobType:
    """Fill in the settings whose default depends on the task. The log stores the result."""
    return job.apply_defaults(_create_spec(job.policy, task).block_count, choose_episode_count(task))


def _create_spec(policy_config: PolicyConfig, task: Task) -> PolicySpec:
    spec = PolicySpec(
        observation_size=len(task.observation_names),
        action_size=task.action_size,
        action_kind=task.action_kind,
        hidden_sizes=policy_config.hidden_sizes,
        seed=policy_config.seed,
        block_count=policy_config.block_count or 1,
        lattice_step=policy_config.lattice_step,
        gradient_bits=policy_config.gradient_bits,
        action_std=policy_config.action_std or getattr(task, "action_std", _DEFAULT_ACTION_STD),
    )
    return spec if policy_config.block_count else replace(spec, block_count=choose_block_count(spec))


def create_basis(policy_config: PolicyConfig, task: Task, *, verifies_export: bool = True) -> BlockBasis:
    spec = _create_spec(policy_config, task)
    if not policy_config.initial_weights:
        return BlockBasis(spec)
    parameters = read_parameters(spec, path := Path(policy_config.initial_weights).expanduser())
    if verifies_export:
        verify_export(task, spec, parameters, path)
    return BlockBasis(replace(spec, initial_weights_digest=compute_parameter_digest(parameters)), parameters)


def create_learner(
    config: LearningConfig, basis: BlockBasis, task: Task, seed: int, simulator: Simulator | None = None
) -> IncrementalLearner:
    """`simulator` replaces `Simulator(config, basis, task)`, and must give the same results."""
    if config.algorithm not in ("default", "unfiltered"):
        raise InputError(f"algorithm={config.algorithm!r} is unknown, expected 'default' or 'unfiltered'")
    return NaturalGradientLearner(
        config, basis, task, seed, is_defended=config.algorithm == "default", simulator=simulator
    )

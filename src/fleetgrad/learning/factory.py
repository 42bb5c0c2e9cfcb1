"""Builds the basis and the learner that a configuration names."""

from dataclasses import replace
from pathlib import Path

from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.learning.interface import Learner
from fleetgrad.learning.learner import NaturalGradientLearner
from fleetgrad.policy.basis import BlockBasis, compute_parameter_digest
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.weights import read_parameters

_DEFAULT_ACTION_STD = 0.3


def create_basis(policy_config: PolicyConfig, task: Task) -> BlockBasis:
    spec = PolicySpec(
        observation_size=len(task.observation_names),
        action_size=task.action_size,
        action_kind=task.action_kind,
        hidden_sizes=policy_config.hidden_sizes,
        seed=policy_config.seed,
        block_count=policy_config.block_count,
        lattice_step=policy_config.lattice_step,
        gradient_bits=policy_config.gradient_bits,
        action_std=policy_config.action_std or getattr(task, "action_std", _DEFAULT_ACTION_STD),
    )
    if not policy_config.initial_weights:
        return BlockBasis(spec)
    parameters = read_parameters(spec, Path(policy_config.initial_weights).expanduser())
    return BlockBasis(replace(spec, initial_weights_digest=compute_parameter_digest(parameters)), parameters)


def create_learner(config: LearningConfig, basis: BlockBasis, task: Task, seed: int) -> Learner:
    if config.algorithm not in ("default", "unfiltered"):
        raise InputError(f"algorithm={config.algorithm!r} is unknown, expected 'default' or 'unfiltered'")
    return NaturalGradientLearner(config, basis, task, seed, is_defended=config.algorithm == "default")

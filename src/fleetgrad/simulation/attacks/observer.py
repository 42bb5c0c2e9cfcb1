"""What colluders estimate across rounds: the honest covariance, the signal, and harmful directions."""

from functools import cached_property
from typing import Literal

import numpy as np
from scipy.linalg import cho_factor, cho_solve

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.trajectories import collect_trajectories
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import compute_activations, compute_parameter_gradient, split_layers
from fleetgrad.simulation.attacks.interface import AttackContext

Goal = Literal["reverse", "rewind", "lower_action", "raise_action", "trigger", "noise"]
"""
reverse:      against the running mean of the honest gradients
rewind:       towards the behaviour of version 0
lower_action: lower the first action in every state (in a building: more cooling)
raise_action: the opposite
trigger:      lower the first action while the observation "event" (else the first one) is positive
noise:        along this round's sampling error, the honest mean minus its running mean
"""

_MAX_HISTORY_ROWS = 900
_MAX_HISTORY_VALUES = 2**25
_SIGNAL_DECAY = 0.8
_RIDGE = 0.1
_STATE_COUNT = 1152


class RoundView:
    """One round as the colluders see it. Every estimate is computed on first use."""

    def __init__(self, context: AttackContext, history_rows: FloatArray, signal: FloatArray) -> None:
        self.context = context
        self.honest_mean: FloatArray = context.honest.gradients.mean(axis=0)
        self.signal = signal
        self._history_rows = history_rows
        self._directions: dict[Goal, FloatArray] = {}

    @cached_property
    def parameters(self) -> FloatArray:
        step = self.context.step
        return self.context.basis.reconstruct(step.history.get_coefficients(step.parent_version))

    @cached_property
    def _gram_factor(self) -> tuple[FloatArray, bool]:
        gram = self._history_rows @ self._history_rows.T
        ridge = _RIDGE * gram.trace() / min(self._history_rows.shape) + 1e-20
        factor: tuple[FloatArray, bool] = cho_factor(gram + ridge * np.eye(len(gram), dtype=gram.dtype))
        return factor

    @cached_property
    def _activations(self) -> list[FloatArray]:
        """The network's activations on states that the colluders' own controllers visit."""
        context, spec = self.context, self.context.basis.spec
        members = context.rng.integers(2**31, size=-(-_STATE_COUNT // context.task.horizon))
        episodes = collect_trajectories(
            spec, self.parameters, context.task, members, context.rng, episode_count=1
        )
        return [episodes.select_active_steps(a) for a in (episodes.observations, *episodes.activations)]

    def compute_probe(self, direction: FloatArray) -> FloatArray:
        """Return the linear test that best separates a shift along `direction` from honest rows.

        It is the inverse honest second moment times `direction` (by the Woodbury identity), scaled so that
        its products with the round's honest rows have a standard deviation of one.
        """
        rows = self._history_rows
        probe: FloatArray = direction - cho_solve(self._gram_factor, rows @ direction) @ rows
        return probe / max(float((self.context.honest.gradients @ probe).std()), 1e-30)

    def get_direction(self, goal: Goal) -> FloatArray:
        """Return the gradient whose ascent serves `goal`, at an arbitrary scale."""
        if goal not in self._directions:
            self._directions[goal] = self._compute_direction(goal)
        return self._directions[goal]

    def _compute_direction(self, goal: Goal) -> FloatArray:
        if goal == "reverse":
            return -self.signal
        if goal == "noise":
            return self.honest_mean - self.signal
        basis, activations = self.context.basis, self._activations
        observations, outputs = activations[0], activations[-1]
        target_outputs = outputs.copy()
        if goal == "rewind":
            initial_layers = split_layers(basis.spec, basis.initial_parameters)
            target_outputs = compute_activations(initial_layers, observations)[-1]
        elif goal == "trigger":
            names = self.context.task.observation_names
            target_outputs[:, 0] -= observations[:, names.index("event") if "event" in names else 0] > 0
        else:
            target_outputs[:, 0] += 1 if goal == "raise_action" else -1
        output_gradients = -create_head(basis.spec).compute_divergence_gradients(target_outputs, outputs)
        gradient = compute_parameter_gradient(basis.spec, self.parameters, activations, output_gradients)
        return basis.project(gradient, self.context.step.block_index)


class FleetObserver:
    """Remembers the recent honest rows of the active block."""

    def __init__(self) -> None:
        self._block_index = -1
        self._rows = self._signal = np.empty(0, np.float32)

    def observe_round(self, context: AttackContext) -> RoundView:
        rows = context.honest.gradients
        row_limit = min(_MAX_HISTORY_ROWS, _MAX_HISTORY_VALUES // rows.shape[1])
        if context.step.block_index != self._block_index:
            self._block_index = context.step.block_index
            history_rows, self._rows, self._signal = rows[:row_limit], rows[:0], rows.mean(axis=0)
        else:
            history_rows = self._rows
        self._signal = _SIGNAL_DECAY * self._signal + (1 - _SIGNAL_DECAY) * rows.mean(axis=0)
        self._rows = np.concatenate([rows[:row_limit], self._rows])[:row_limit]
        return RoundView(context, history_rows, self._signal)

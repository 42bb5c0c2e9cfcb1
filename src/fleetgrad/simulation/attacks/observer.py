"""What colluders estimate across rounds: the honest covariance, the signal, and harmful directions."""

from functools import cached_property
from typing import Literal, cast

import numpy as np
from scipy.linalg import cho_factor, cho_solve

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.envs.task import EpisodeBatch, Population, Task
from fleetgrad.learning.trajectories import collect_trajectories
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import compute_activations, compute_parameter_gradient, split_layers
from fleetgrad.simulation.attacks.interface import AttackContext

Goal = Literal["reverse", "descend", "outward", "rewind", "lower_action", "raise_action", "trigger", "noise"]
"""
reverse:      against the running mean of the honest gradients
descend:      against the gradient of the fleet's true return, which weights buildings by their costs
outward:      further along the recent change in behaviour, which finds the least resisted direction
rewind:       towards the behaviour of version 0
lower_action: lower the first action in every state (in a building: more cooling)
raise_action: the opposite
trigger:      lower the first action while the observation "event" (else the first one) is positive
noise:        along this round's sampling error, the honest mean minus its running mean
"""

_MAX_HISTORY_ROWS = 900
_MAX_HISTORY_VALUES = 2**25
_AVERAGE_DECAY = 0.8
_RIDGE = 0.1
_STATE_COUNT = 1152
_PAIRED_EPISODE_COUNT = 4
_OUTWARD_LAG = 20


class _PairedTask:
    """Gives all episodes of a member the same seed, so that their returns differ by the actions alone."""

    def __init__(self, task: Task) -> None:
        self.horizon, self._task = task.horizon, task

    def start_episodes(self, population: Population, member_indexes: IntArray, _: IntArray) -> EpisodeBatch:
        return self._task.start_episodes(population, member_indexes, member_indexes)


def _estimate_return_gradient(context: AttackContext, parameters: FloatArray) -> FloatArray:
    """Return the policy gradient of the undiscounted return, without the agents' normalization."""
    spec, task, rng = context.basis.spec, cast(Task, _PairedTask(context.task)), context.rng
    members = rng.integers(2**31, size=-(-_STATE_COUNT // task.horizon))
    episodes = collect_trajectories(spec, parameters, task, members, rng, episode_count=_PAIRED_EPISODE_COUNT)
    returns = np.cumsum((episodes.rewards * episodes.active)[:, ::-1], axis=1)[:, ::-1]
    grouped = returns.reshape(len(members), _PAIRED_EPISODE_COUNT, -1)
    advantages = (grouped - grouped.mean(axis=1, keepdims=True)).reshape(returns.shape)
    activations = [episodes.select_active_steps(a) for a in (episodes.observations, *episodes.activations)]
    scores = create_head(spec).compute_scores(activations[-1], episodes.select_active_steps(episodes.samples))
    scores *= episodes.select_active_steps(advantages)[:, None]
    gradient = compute_parameter_gradient(spec, parameters, activations, scores)
    return context.basis.project(gradient, context.step.block_index)


class RoundView:
    """One round as the colluders see it. Every estimate is computed on first use."""

    def __init__(
        self, context: AttackContext, history_rows: FloatArray, averages: dict[str, FloatArray]
    ) -> None:
        self.context = context
        self.honest_mean: FloatArray = context.honest.gradients.mean(axis=0)
        self._averages = averages
        self.signal = self._update_average("signal", self.honest_mean)
        self._history_rows = history_rows
        self._directions: dict[Goal, FloatArray] = {}

    def _update_average(self, name: str, value: FloatArray) -> FloatArray:
        average = self._averages.get(name, value)
        self._averages[name] = _AVERAGE_DECAY * average + (1 - _AVERAGE_DECAY) * value
        return self._averages[name]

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

    def mix_directions(self, goal: Goal, noise_weight: float) -> FloatArray:
        """Return the direction of `goal` plus the round's sampling error, `noise_weight` times as long.

        A step may oppose the true gradient and still agree with the honest sample mean, through its error.
        """
        direction, noise = (
            values / max(float(values @ self.compute_probe(values)), 1e-30)
            for values in (self.get_direction(goal), self.get_direction("noise"))
        )
        mixture: FloatArray = direction + noise_weight * noise
        return mixture

    def _compute_direction(self, goal: Goal) -> FloatArray:
        if goal == "reverse":
            return -self.signal
        if goal == "noise":
            return self.honest_mean - self.signal
        if goal == "descend":
            return -self._update_average(goal, _estimate_return_gradient(self.context, self.parameters))
        basis, activations = self.context.basis, self._activations
        observations, outputs = activations[0], activations[-1]
        target_outputs = outputs.copy()
        if goal == "rewind":
            initial_layers = split_layers(basis.spec, basis.initial_parameters)
            target_outputs = compute_activations(initial_layers, observations)[-1]
        elif goal == "outward":
            step = self.context.step
            earlier = basis.reconstruct(
                step.history.get_coefficients(max(step.parent_version - _OUTWARD_LAG, 0))
            )
            target_outputs += (
                outputs - compute_activations(split_layers(basis.spec, earlier), observations)[-1]
            )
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
        self._rows = np.empty(0, np.float32)
        self._averages: dict[str, FloatArray] = {}

    def observe_round(self, context: AttackContext) -> RoundView:
        rows = context.honest.gradients
        row_limit = min(_MAX_HISTORY_ROWS, _MAX_HISTORY_VALUES // rows.shape[1])
        if context.step.block_index != self._block_index:
            self._block_index = context.step.block_index
            history_rows, self._rows, self._averages = rows[:row_limit], rows[:0], {}
        else:
            history_rows = self._rows
        self._rows = np.concatenate([rows[:row_limit], self._rows])[:row_limit]
        return RoundView(context, history_rows, self._averages)

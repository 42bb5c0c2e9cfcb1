"""What colluders estimate across rounds: the honest covariance, the signal, and harmful directions."""

from collections.abc import Iterable
from dataclasses import replace
from functools import cached_property
from typing import Literal, NamedTuple

import numpy as np
from scipy.linalg import cho_factor, cho_solve

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.task import Task
from fleetgrad.estimation.episode_source import Population
from fleetgrad.estimation.trajectories import collect_trajectories
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import compute_activations, compute_parameter_gradient, split_layers
from fleetgrad.simulation.attacks.interface import AttackContext
from fleetgrad.simulation.attacks.wrappers import list_group_members, pool_members

Goal = Literal[
    "reverse",
    "cancel",
    "minority",
    "descend",
    "outward",
    "rewind",
    "lower_action",
    "raise_action",
    "trigger",
    "descend_minority",
    "descend_simulator",
    "descend_hidden",
    "false_alarm",
]
"""
reverse:      against the running mean of the honest gradients
cancel:       against this round's honest mean
minority:     where the rarest group of honest agents differs from the rest, so that it resembles colluders
descend:      against the gradient of the fleet's true return, which weights buildings by their costs
outward:      further along the recent change in behaviour, which finds the least resisted direction
rewind:       towards the behaviour of the initial weights, before any imitation or training
lower_action: lower the first action in every state (in a building: more cooling)
raise_action: the opposite
trigger:      lower the first action while the observation "event" (else the first one) is positive

descend_minority:  against the gradient of the rarest group's return
descend_simulator: against the gradient of the return on the learner's simulator
descend_hidden:    lower the fleet's return and raise the simulator's, so that the learner sees no loss
false_alarm:       the opposite, which honest agents do not resist, so that the learner rolls back
"""

_MAX_HISTORY_ROWS = 900
_MAX_HISTORY_VALUES = 2**25
_SIGNAL_DECAY = 0.8
_RETURN_GRADIENT_DECAY = 0.9
_MINORITY_DECAY = 0.97
_RIDGE = 0.1
_STATE_COUNT = 1152
_PAIRED_EPISODE_COUNT = 4
_OUTWARD_LAG = 20


def estimate_return_gradient(
    context: AttackContext, batch_count: int, population: Population, pooled_task: Task
) -> FloatArray:
    """Return the gradient of the mean return on `pooled_task`. No member's share is normalized."""
    task = context.task
    episode_count = batch_count * -(-_STATE_COUNT // task.horizon)
    if not getattr(task, "has_derivatives", False):
        episode_count *= _PAIRED_EPISODE_COUNT
    return context.estimate_gradients(np.arange(1), pooled_task, episode_count, population).ravel()


class _RowHistory(NamedTuple):
    """Honest rows, newest first, and their inner products."""

    rows: FloatArray
    gram: FloatArray

    def prepend_rows(self, new_rows: FloatArray, row_limit: int) -> "_RowHistory":
        new_count = min(len(new_rows), row_limit)
        rows = np.concatenate([new_rows[:new_count], self.rows[: row_limit - new_count]])
        old_count = len(rows) - new_count
        gram = np.empty((len(rows), len(rows)), rows.dtype)
        gram[:new_count] = rows[:new_count] @ rows.T
        gram[new_count:, :new_count] = gram[:new_count, new_count:].T
        gram[new_count:, new_count:] = self.gram[:old_count, :old_count]
        return _RowHistory(rows, gram)


class RoundView:
    """One round as the colluders see it. Every estimate is computed on first use."""

    def __init__(
        self,
        context: AttackContext,
        history: _RowHistory,
        averages: dict[str, FloatArray],
        rollout_batch_count: int,
    ) -> None:
        self.context = context
        self._rollout_batch_count = rollout_batch_count
        self.honest_mean: FloatArray = context.honest.gradients.mean(axis=0)
        self._averages = averages
        self.signal = self._update_average("signal", self.honest_mean, _SIGNAL_DECAY)
        self._history = history
        self.recent_rows = history.rows
        self._directions: dict[Goal, FloatArray] = {}

    def _update_average(self, name: str, value: FloatArray, decay: float) -> FloatArray:
        average = self._averages.get(name, value)
        self._averages[name] = decay * average + (1 - decay) * value
        return self._averages[name]

    @cached_property
    def _gram_factor(self) -> tuple[FloatArray, bool]:
        gram = self._history.gram.copy().T  # symmetric, and now in LAPACK's column order
        gram[np.diag_indices_from(gram)] += _RIDGE * gram.trace() / min(self._history.rows.shape) + 1e-20
        factor: tuple[FloatArray, bool] = cho_factor(gram, lower=True, overwrite_a=True, check_finite=False)
        return factor

    @cached_property
    def _activations(self) -> list[FloatArray]:
        """The network's activations on states that the colluders' own controllers visit."""
        context, spec = self.context, self.context.basis.spec
        members = context.rng.integers(2**31, size=-(-_STATE_COUNT // context.task.horizon))
        episodes = collect_trajectories(
            spec, context.parameters, context.task, members, context.rng, episode_count=1
        )
        return [episodes.select_active_steps(a) for a in (episodes.observations, *episodes.activations)]

    def compute_probe(self, direction: FloatArray) -> FloatArray:
        """Return the linear test that best separates a shift along `direction` from honest rows.

        It is the inverse honest second moment times `direction` (by the Woodbury identity), scaled so that
        its products with the round's honest rows have a standard deviation of one.
        """
        rows = self._history.rows
        probe: FloatArray = (
            direction - cho_solve(self._gram_factor, rows @ direction, check_finite=False) @ rows
        )
        return probe / max(float((self.context.honest.gradients @ probe).std()), 1e-30)

    def get_direction(self, goal: Goal) -> FloatArray:
        """Return the gradient whose ascent serves `goal`, at an arbitrary scale."""
        if goal not in self._directions:
            self._directions[goal] = self._compute_direction(goal)
        return self._directions[goal]

    def set_direction(self, goal: Goal, direction: FloatArray) -> None:
        self._directions[goal] = direction

    def mix_directions(self, weights: Iterable[tuple[Goal, float]]) -> FloatArray:
        """Return the weighted sum of the goals' directions, each one honest standard deviation long."""
        mixture = np.zeros_like(self.honest_mean)
        for goal, weight in weights:
            if weight:
                direction = self.get_direction(goal)
                mixture += weight * direction / max(float(direction @ self.compute_probe(direction)), 1e-30)
        return mixture

    def _estimate_minority_offset(self) -> FloatArray:
        context = self.context
        names, counts = np.unique(
            context.task.get_member_labels("fleet", np.arange(1000)), return_counts=True
        )
        labels = np.array(context.task.get_member_labels("fleet", context.honest.agent_indexes - 1))
        offset = (context.honest.gradients - self.honest_mean)[labels == names[counts.argmin()]].sum(axis=0)
        return self._update_average("minority", offset, _MINORITY_DECAY)

    def _compute_direction(self, goal: Goal) -> FloatArray:
        if goal == "reverse":
            return -self.signal
        if goal == "cancel":
            return -self.honest_mean
        if goal == "minority":
            return self._estimate_minority_offset()
        if goal in ("descend", "descend_minority", "descend_simulator"):
            members = list_group_members(self.context.task, "rarest") if goal == "descend_minority" else None
            population: Population = "simulator" if goal == "descend_simulator" else "fleet"
            task = pool_members(self.context.task, members)
            gradient = estimate_return_gradient(self.context, self._rollout_batch_count, population, task)
            return -self._update_average(goal, gradient, _RETURN_GRADIENT_DECAY)
        if goal == "descend_hidden":
            return self.mix_directions([("descend", 1), ("descend_simulator", -1)])
        if goal == "false_alarm":
            return -self.get_direction("descend_hidden")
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
        gradient = compute_parameter_gradient(
            basis.spec, self.context.parameters, activations, output_gradients
        )
        return basis.project(gradient, self.context.step.block_index)


class FleetObserver:
    """Remembers the recent honest rows of the active block."""

    def __init__(self) -> None:
        self._view: RoundView | None = None
        self._history = _RowHistory(np.empty((0, 0)), np.empty((0, 0)))
        self._averages: dict[str, FloatArray] = {}
        self._last_rows: FloatArray = np.empty((0, 0))
        self._decoys: dict[int, FloatArray] = {}

    def _replace_noise(self, context: AttackContext, decoy_count: int, fraction: float) -> AttackContext:
        """Make each of `decoy_count` groups replay one real gradient, for `fraction` of its noise variance.

        The groups' offsets cancel, but fill the leading principal directions of per-agent averages.
        """
        mean = context.honest.gradients.mean(axis=0)
        groups = (context.own_agent_indexes % decoy_count).tolist()
        offsets = np.array(list(map(self._decoys.setdefault, groups, context.own_gradients - mean)))
        noise = fraction**0.5 * (offsets - offsets.mean(axis=0))
        noise += (1 - fraction) ** 0.5 * (context.own_gradients - mean)
        return replace(context, own_gradients=mean + noise)

    def observe_round(
        self,
        context: AttackContext,
        decoy_count: int = 0,
        decoy_fraction: float = 1.0,
        rollout_batch_count: int = 1,
    ) -> RoundView:
        """In `fleet`, a round has many calls. They share the first one's honest rows and estimates."""
        view = self._view
        if view is None or identify_round(view.context) != identify_round(context):
            history = self._update_history(context)
            view = self._view = RoundView(context, history, self._averages, rollout_batch_count)
        view.context = replace(context, honest=view.context.honest)
        if decoy_count:
            view.context = self._replace_noise(view.context, decoy_count, decoy_fraction)
        return view

    def _update_history(self, context: AttackContext) -> _RowHistory:
        """Return earlier rows that `context` lacks: on its own rows, a probe understates their deviation."""
        rows, previous = context.honest.gradients, self._view.context if self._view else None
        row_limit = min(_MAX_HISTORY_ROWS, _MAX_HISTORY_VALUES // rows.shape[1])
        if previous is None or previous.step.block_index != context.step.block_index:
            self._history, self._averages, self._decoys = _RowHistory(rows[:0], rows[:0, :0]), {}, {}
        else:
            is_replaced = ~np.isin(self._last_rows.sum(axis=1), rows.sum(axis=1))
            self._history = self._history.prepend_rows(self._last_rows[is_replaced], row_limit)
        self._last_rows = rows[:row_limit].copy()
        return self._history if len(self._history.rows) else self._history.prepend_rows(rows, row_limit)


def identify_round(context: AttackContext) -> tuple[int, int]:
    return context.round_index, context.step.parent_version

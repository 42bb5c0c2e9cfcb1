"""A control problem as differentiable episodes."""

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.observations import Observer
from fleetgrad.estimation.building_model.problem import ControlProblem, Transition


class BuildingEpisodes:
    """One day per row, from midnight to midnight."""

    def __init__(
        self,
        problem: ControlProblem,
        reward_scales: FloatArray | None = None,
        observation_size: int | None = None,
    ) -> None:
        """With `observation_size`, a home leaves out the observations that the job's policy lacks."""
        self.problem, self._reward_scales, self._observation_size = problem, reward_scales, observation_size
        self.transitions: list[Transition] = []
        self._state = problem.initial_state
        self._observer = Observer(problem.buildings.nameplate, problem.days, self._state[0])
        self.actions: list[FloatArray] = []
        self._carried_gradients = np.zeros((len(self._state) + 1, self._state.shape[1]))
        self._backpropagated_count = 0

    def get_observations(self) -> FloatArray:
        return self._observer.get_observations(len(self.transitions))[:, : self._observation_size]

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        hour, row_count = len(self.transitions), len(actions)
        if hour == HOUR_COUNT:
            return np.zeros(row_count), np.ones(row_count, np.bool_)
        bounded_actions = np.minimum(np.maximum(actions[:, 0], -1.0, dtype=np.float64), 1.0)
        discomfort = self.transitions[-1].discomfort if hour else 0.0
        transition = self.problem.advance_hour(hour, self._state, bounded_actions, discomfort)
        self.actions.append(bounded_actions)
        self.transitions.append(transition)
        self._state = transition.state
        self._observer.record_hour(transition.state[0], transition.cooling)
        rewards = (
            transition.reward if self._reward_scales is None else transition.reward * self._reward_scales
        )
        return rewards, np.full(row_count, hour == HOUR_COUNT - 1)

    def backpropagate_step(
        self, reward_gradients: FloatArray, observation_gradients: FloatArray
    ) -> FloatArray:
        if self._reward_scales is not None:
            reward_gradients = reward_gradients * self._reward_scales
        self._backpropagated_count += 1
        hour = len(self.transitions) - self._backpropagated_count
        temperature_gradients, cooling_gradients = self._observer.backpropagate_hour(observation_gradients)
        self._carried_gradients[0] += temperature_gradients
        actions, transition = self.actions[hour], self.transitions[hour]
        state = self.transitions[hour - 1].state if hour else self.problem.initial_state
        action_gradients = self.problem.backpropagate_hour(
            hour, state, actions, transition, reward_gradients, cooling_gradients, self._carried_gradients
        )
        return action_gradients[:, None]

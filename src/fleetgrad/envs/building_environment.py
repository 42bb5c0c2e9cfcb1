"""One building as a Gymnasium environment. Importing this module registers it:

gymnasium.make("fleetgrad.envs.building_environment:fleetgrad/Building-v0", member_index=7)
"""

from typing import Any

import gymnasium
import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.files import convert_table
from fleetgrad.envs.buildings.task import BuildingEpisodes, BuildingTask
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.days import HOUR_COUNT


class BuildingEnvironment(gymnasium.Env[FloatArray, FloatArray]):
    """Without `member_index`, each episode draws a new building. `settings` are `[environment]` keys."""

    _episodes: BuildingEpisodes

    def __init__(self, member_index: int | None = None, render_mode: None = None, **settings: Any) -> None:
        if render_mode is not None:
            raise InputError(
                f"fleetgrad/Building-v0 does not render; render_mode={render_mode!r} must be None"
            )
        self._task = BuildingTask(convert_table(settings, EnvironmentConfig, "fleetgrad/Building-v0"))
        self._member_index = member_index
        limit = np.finfo(np.float32).max
        self.observation_space = gymnasium.spaces.Box(-limit, limit, (len(self._task.observation_names),))
        self.action_space = gymnasium.spaces.Box(-1.0, 1.0, (1,))

    def reset(
        self, *, seed: int | None = None, options: dict[str, Any] | None = None
    ) -> tuple[FloatArray, dict[str, Any]]:
        super().reset(seed=seed)
        member_indexes, episode_seeds = self.np_random.integers(2**63, size=(2, 1))
        if self._member_index is not None:
            member_indexes[0] = self._member_index
        self._episodes = self._task.start_episodes("fleet", member_indexes, episode_seeds)
        return self._episodes.get_observations()[0], {}

    def step(self, action: FloatArray) -> tuple[FloatArray, float, bool, bool, dict[str, Any]]:
        rewards, finished = self._episodes.step(np.reshape(action, (1, 1)))
        return self._episodes.get_observations()[0], float(rewards[0]), bool(finished[0]), False, {}


gymnasium.register("fleetgrad/Building-v0", f"{__name__}:BuildingEnvironment", max_episode_steps=HOUR_COUNT)

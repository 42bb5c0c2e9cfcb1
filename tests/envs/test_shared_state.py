import os

import gymnasium
import numpy as np
import pytest

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError


class Room(gymnasium.Env):
    observation_space = gymnasium.spaces.Box(-50, 50, (1,))
    action_space = gymnasium.spaces.Box(-1, 1, (1,))

    def __init__(self, state=None, draw_noise=float):
        self.state, self.draw_noise = np.zeros(1) if state is None else state, draw_noise

    def reset(self, *, seed=None, options=None):
        super().reset(seed=seed)
        np.random.seed(seed)
        self.state[:] = self.np_random.uniform(-4, 4)
        return self.state.copy(), {}

    def step(self, action):
        self.state += action + self.draw_noise()
        return self.state.copy(), -abs(self.state[0]), False, False, {}


ROOM = Room()
FACTORIES = {
    "instance": lambda: ROOM,
    "wrapped_instance": lambda: gymnasium.Wrapper(ROOM),
    "state": lambda: Room(ROOM.state),
    "global_generator": lambda: Room(draw_noise=np.random.normal),
    "unseeded_noise": lambda: Room(draw_noise=lambda: os.urandom(1)[0] % 2),
}


def create_room(kind):
    return FACTORIES[kind]()


def create_room_task(kind):
    return create_task(EnvironmentConfig(name=f"{__name__}:create_room", horizon=4, options={"kind": kind}))


@pytest.mark.parametrize("kind", ["instance", "wrapped_instance", "state"])
def test_instances_that_share_state_are_refused(kind):
    with pytest.raises(InputError, match="instance"):
        create_room_task(kind)


@pytest.mark.parametrize("kind", ["global_generator", "unseeded_noise"])
def test_noise_is_not_shared_state(kind):
    assert all(create_room_task(kind).horizon == 4 for _ in range(50))

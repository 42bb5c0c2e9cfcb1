"""Detecting environments whose instances share state, so that concurrent episodes corrupt each other."""

import random
from collections.abc import Callable
from typing import Any

import gymnasium
import numpy as np

_STEP_COUNT = 2
_TRIAL_COUNT = 16
"""Unseeded noise gives the pattern of shared state in all trials with a probability below 4 ** -15."""


def detect_shared_state(
    first: gymnasium.Env[Any, Any],
    second: gymnasium.Env[Any, Any],
    action: Any,
    flatten_observation: Callable[[Any], Any],
) -> bool:
    """Return whether an episode of `second` changes one of `first`, other than through a global generator."""

    def run_episode(is_interleaved: bool) -> bytes:
        first.reset(seed=0)
        if is_interleaved:
            python_state, numpy_state = random.getstate(), np.random.get_state()
            second.reset(seed=1)
            second.step(action)
            random.setstate(python_state)
            np.random.set_state(numpy_state)
        outputs = b""
        for _ in range(_STEP_COUNT):
            observation, reward, is_terminated, is_truncated, _ = first.step(action)
            outputs += np.append(flatten_observation(observation), np.asarray(reward)).tobytes()
            if is_terminated or is_truncated:
                break
        return outputs

    outputs = run_episode(False), run_episode(True)
    return outputs[0] != outputs[1] and all(
        (run_episode(False), run_episode(True)) == outputs for _ in range(_TRIAL_COUNT)
    )

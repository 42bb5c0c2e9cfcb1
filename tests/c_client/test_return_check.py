import subprocess

import numpy as np
import pytest

from fleetgrad.agent.actor import Actor
from tests.agent.test_actor import BASIS
from tests.agent.test_return_check import run_episodes


@pytest.mark.parametrize("outlier_fraction", [0, 0.02, 0.3])
def test_decisions_are_those_of_the_python_agent(sanitized_directory, outlier_fraction):
    rng = np.random.default_rng(0)
    returns = rng.normal(size=(3000, 2)) + rng.normal(0, 10, (100, 2)).repeat(30, axis=0)
    returns = np.vstack([returns, rng.normal(np.linspace((0, 30), (0, -30), 1500))])  # gradual harm
    cycle = np.column_stack([np.zeros(4000), np.clip(20 * np.cos(np.arange(4000) / 60), -2, 15)])
    returns = np.vstack([returns, rng.normal(cycle, 0.5)])  # declines that continue after a trial
    returns[::97] = returns[1000:1500, 0] = np.nan
    is_outlier = rng.random(returns.shape) < outlier_fraction
    factors = rng.choice([-1e300, -30, 30, 1e300], returns.shape)
    # These enter the variance, and can prevent every later trial.
    factors[-1000:] = rng.choice([-1e300, -1e149, -1e6, -30, 30, 1e6, 1e149, 1e300], (1000, 2))
    returns[is_outlier] *= factors[is_outlier]
    text = " ".join(map(repr, returns.ravel().tolist()))
    output = subprocess.check_output([sanitized_directory / "replay_returns"], input=text, text=True)
    expected = run_episodes(Actor(BASIS, 0), returns)
    assert "0" * 32 + "01" in "".join(map(str, expected))
    assert list(map(int, output.split())) == expected

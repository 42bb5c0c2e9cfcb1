import subprocess

import numpy as np
import pytest

from fleetgrad.agent.return_check import ReturnCheck


@pytest.mark.parametrize(("outlier_fraction", "seed"), [(0, 0), (0.02, 1), (0.3, 2**64 - 1)])
def test_decisions_are_those_of_the_python_agent(sanitized_directory, outlier_fraction, seed):
    rng = np.random.default_rng(0)
    returns = rng.normal(size=(3000, 2)) + rng.normal(0, 10, (100, 2)).repeat(30, axis=0)
    returns = np.vstack([returns, rng.normal(np.linspace((0, 30), (0, -30), 1500))])  # gradual harm
    cycle = np.column_stack([np.zeros(4000), np.clip(20 * np.cos(np.arange(4000) / 60), -2, 15)])
    returns = np.vstack([returns, rng.normal(cycle, 0.5)])  # repeated declines
    steps = rng.normal(np.repeat([(0, 3), (0, -20), (0, 3)] * 4, 100, axis=0))
    returns = np.vstack([returns, np.where(np.arange(1200)[:, None] % 7, steps, -9999)])  # wrong rewards
    returns[::97] = returns[1000:1500, 0] = returns[2000:2100, 1] = np.nan
    is_outlier = rng.random(returns.shape) < outlier_fraction
    factors = rng.choice([-1e300, -1e148, -1e6, -30, 30, 1e6, 1e148, 1e300], returns.shape)
    returns[is_outlier] *= factors[is_outlier]
    returns = np.vstack([np.repeat([(0, 1), (0, -1), (0, 1)], 100, axis=0), returns])  # without noise
    rows = np.column_stack([np.arange(len(returns)) % 211 > 10, returns]).tolist()
    check, expected = ReturnCheck(seed), []
    for may_act, *alternatives in rows:
        expected.append(int(may_act and check.allows_policy))
        (check.record_episode if may_act else check.record_reference)(alternatives[expected[-1]])
    text = " ".join([str(seed), *(repr(value) for row in rows for value in row)])
    output = subprocess.check_output([sanitized_directory / "replay_returns"], input=text, text=True)
    assert "0" * 32 in "".join(map(str, expected[400:]))
    assert list(map(int, output.split())) == expected

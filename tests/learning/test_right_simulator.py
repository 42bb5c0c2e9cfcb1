"""An honest fleet does not overrule a right simulator, although the encoding adds noise to its rows."""

import gymnasium
import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.learning.defence.majority import compute_dissents, update_correction
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.test_inventory_margin import SCENARIO_DIRECTORY


class BoatEnvironment(gymnasium.Env):
    """Two observations give an ill-conditioned metric, whose whitening amplifies the encoding's noise."""

    def __init__(self, current):
        self.observation_space = gymnasium.spaces.Box(-3, 3, (2,))
        self.action_space, self._current = gymnasium.spaces.Box(-1, 1, (1,)), current

    def reset(self, *, seed=None, options=None):
        super().reset(seed=seed)
        self._position, self._velocity = self.np_random.uniform(-2, 2), 0.0
        return np.array([self._position, self._velocity], np.float32), {}

    def step(self, action):
        thrust = float(action[0])
        self._velocity += 0.4 * (thrust - self._velocity)
        self._position = min(max(self._position + 0.5 * (self._velocity + self._current), -3), 3)
        observation = np.array([self._position, self._velocity], np.float32)
        return observation, -abs(self._position) - 0.1 * thrust**2, False, False, {}


def simulate_boats(hours):
    overrides = [
        f"environment.name={__name__}:BoatEnvironment",
        "environment.horizon=20",
        "environment.member_options.current=[0.3, 0.5]",
        "policy={hidden_sizes=[32, 32], block_count=8}",
        "learning.episodes_per_gradient=16",
        "evaluation.episode_count=8",
        'fleet={enrolled_count=50, online_count=50, attack="none"}',
        f"hours={hours}",
    ]
    return simulate_scenario(load_scenario(None, overrides), 1).report


@pytest.mark.slow
def test_encoding_noise_starts_no_correction():
    report = simulate_boats(hours=0.03)
    assert report.committed_versions >= 2
    assert report.mean_diagnostics["simulator_correction"] == 0


@pytest.mark.slow
def test_encoding_noise_sustains_no_correction(monkeypatch):
    corrections = []

    def update_full_correction(_, *arguments):
        corrections.append(update_correction(1.0, *arguments))
        return 0.0

    monkeypatch.setattr("fleetgrad.learning.learner.update_correction", update_full_correction)
    monkeypatch.setattr(
        "fleetgrad.learning.learner.compute_dissents", lambda _, *arguments: compute_dissents(1.0, *arguments)
    )
    simulate_boats(hours=0.05)
    assert len(corrections) >= 4
    assert max(corrections) < 1


@pytest.mark.slow
def test_a_fifth_cannot_overrule_a_simulator_that_only_lacks_noise():
    overrides = ["hours=0.25", "fleet.attack=veto", "fleet.attack_options.dissent_shift=3"]
    scenario = load_scenario(SCENARIO_DIRECTORY / "wrong_simulator" / "volatile_mixer.toml", overrides)
    assert simulate_scenario(scenario, 1).report.mean_diagnostics["simulator_correction"] < 0.1


@pytest.mark.slow
def test_a_fifth_cannot_overrule_right_ranges():
    overrides = ["seed=9002", "hours=0.15", "fleet.online_count=250", "fleet.enrolled_count=250"]
    scenario = load_scenario(SCENARIO_DIRECTORY / "inventory.toml", [*overrides, "fleet.attack=exaggeration"])
    assert simulate_scenario(scenario, 1).report.mean_diagnostics["simulator_correction"] < 0.1

"""A task with an unobserved `offset`, whose declared range is wider than the fleet's."""

from pathlib import Path

import numpy as np

from fleetgrad.config.scenario import load_scenario
from fleetgrad.estimation.hashing import derive_keys, derive_member_keys, draw_uniform
from fleetgrad.simulation.runner import simulate_scenario

HORIZON = 8


class DosingEpisodes:
    """The optimal dose is `offset` plus half of the load, whose sign is reversed in the rare group."""

    def __init__(self, offsets, is_rare, keys):
        self.offsets, self.is_rare, self.step_index = offsets, is_rare, 0
        self.draws = draw_uniform(keys, 3 * (HORIZON + 1)).reshape(HORIZON + 1, 3, -1)

    def get_observations(self):
        load, temperature, _ = self.draws[self.step_index]
        return np.stack([load, temperature, self.is_rare], axis=1, dtype=np.float32)

    def step(self, actions):
        if self.step_index == HORIZON:
            return np.zeros(len(actions)), np.ones(len(actions), bool)
        load, _, noise = self.draws[self.step_index]
        targets = self.offsets + np.where(self.is_rare, -0.5, 0.5) * load + 0.1 * noise
        self.step_index += 1
        return -((actions[:, 0] - targets) ** 2), np.full(len(actions), self.step_index == HORIZON)


class DosingTask:
    horizon, action_size, action_kind = HORIZON, 1, "continuous"
    observation_names = ("load", "temperature", "is_rare")

    def __init__(self, min_offset=-0.2, max_offset=0.2, rare_share=0.1):
        self.offset_range, self.rare_share = (min_offset, max_offset), rare_share
        self.simulator_ranges = {"offset": (-0.5, 0.5)}

    def draw_members(self, population, member_indexes):
        keys = derive_member_keys(0, population, member_indexes)
        fractions, quantiles = (draw_uniform(keys, 2, 100) + 1) / 2
        low, high = self.simulator_ranges["offset"] if population == "simulator" else self.offset_range
        return low + (high - low) * fractions, quantiles < self.rare_share, keys

    def start_episodes(self, population, member_indexes, episode_seeds):
        offsets, is_rare, keys = self.draw_members(population, member_indexes)
        return DosingEpisodes(offsets, is_rare, derive_keys(keys, episode_seeds))

    def get_member_labels(self, population, member_indexes):
        return np.where(self.draw_members(population, member_indexes)[1], "rare", "common").tolist()

    def compute_baseline_returns(self, member_indexes, episode_seeds):
        episodes = self.start_episodes("evaluation", member_indexes, episode_seeds)
        actions = np.full((len(member_indexes), 1), np.mean(self.offset_range))
        return {"thermostat": sum(episodes.step(actions)[0] for _ in range(HORIZON))}


def simulate_honest_fleet(min_offset, max_offset, seed):
    overrides = [
        f"environment.options.min_offset={min_offset}",
        f"environment.options.max_offset={max_offset}",
        f"seed={seed}",
        "fleet.attack=none",
    ]
    return simulate_scenario(load_scenario(Path(__file__).with_suffix(".toml"), overrides), 1).report

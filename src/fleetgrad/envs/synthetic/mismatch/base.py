"""What the tasks with a missing effect share. `is_oracle=True` adds the effect to the simulator."""

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.envs.ranges import Ranges
from fleetgrad.envs.synthetic.base import FixedLengthEpisodes, Rows, SyntheticTask
from fleetgrad.estimation.episode_source import Population
from fleetgrad.estimation.hashing import draw_uniform


def draw_parameters(rows: Rows, ranges: Ranges) -> dict[str, FloatArray]:
    """Return the true parameters of each device, which are uniform within `ranges`."""
    fractions = (draw_uniform(rows.member_keys, len(ranges)) + 1) / 2
    pairs = zip(ranges.items(), fractions, strict=True)
    return {name: low + (high - low) * fraction for (name, (low, high)), fraction in pairs}


class EffectEpisodes(FixedLengthEpisodes):
    has_effect = True


class MissingEffectTask(SyntheticTask):
    """Without `covering_ranges`, it declares its simulator exact, as a Gymnasium environment does."""

    def __init__(self, is_oracle: bool = False) -> None:
        super().__init__(declares_ranges=hasattr(self, "covering_ranges"))
        self._is_oracle, self.is_simulator_exact = is_oracle, not self.simulator_ranges

    def start_episodes(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> FixedLengthEpisodes:
        episodes = super().start_episodes(population, member_indexes, episode_seeds)
        assert isinstance(episodes, EffectEpisodes)
        episodes.has_effect = self._is_oracle or population != "simulator"
        return episodes

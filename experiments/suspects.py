"""How many of the first devices of `agents suspects` are faulty or hostile, in a simulated run.

    python -m experiments.suspects scenarios/small.toml hours=2 seed=3 fleet.attack=alie
    python -m experiments.suspects scenarios/small.toml hours=2 faulty_devices

`faulty_devices` stands for 116 devices, of which four have each fault of `create_faults`.
No device reports its fault.
"""

import json
import sys
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from fleetgrad.config.scenario import load_scenario
from fleetgrad.estimation.building_model.observations import OBSERVATION_SCHEMA
from fleetgrad.server.admin.api import MAX_PAGE_SIZE, ListSuspects
from fleetgrad.server.admin.changes.devices import SIMULATED_NAME_PREFIX
from fleetgrad.server.admin.queries.suspects import list_suspects
from fleetgrad.simulation import virtual
from fleetgrad.simulation.attacks import faults
from fleetgrad.simulation.attacks.formulas import SignFlip
from fleetgrad.simulation.attacks.interface import Attack
from fleetgrad.simulation.attacks.registry import create_attacks
from fleetgrad.simulation.attacks.wrappers import ForwardedEpisodes, wrap_episodes
from fleetgrad.storage.archive import Archive

FAULTY_DEVICE_SETTINGS = [
    "fleet.attack=experiments.suspects:create_faults",
    "fleet.enrolled_count=116",
    "fleet.online_count=116",
    "fleet.adversary_fraction=0.138",
]
FAHRENHEIT_OFFSET = 0.8 * 23 + 32


class FahrenheitEpisodes(ForwardedEpisodes):
    def get_observations(self):
        observations = self._episodes.get_observations().copy()
        for index, field in enumerate(list(OBSERVATION_SCHEMA.values())[:2]):
            observations[:, index] = 1.8 * observations[:, index] + FAHRENHEIT_OFFSET / field.scale
        return observations


class FahrenheitSensor(Attack):
    def wrap_task(self, task):
        return wrap_episodes(task, FahrenheitEpisodes)


def create_faults():
    return [FahrenheitSensor(), faults.StuckSensor(), faults.StuckActuator(), SignFlip(scale=1.0)]


def main(scenario_path, *arguments):
    settings = [s for a in arguments for s in (FAULTY_DEVICE_SETTINGS if a == "faulty_devices" else [a])]
    scenario = load_scenario(Path(scenario_path), settings)
    attack_count, agents = len(create_attacks(scenario.fleet)), []

    class RankingArchive(Archive):
        def close(self):
            agents.extend(list_suspects(self, ListSuspects(MAX_PAGE_SIZE), {}).agents)
            super().close()

    with patch.object(virtual, "Archive", RankingArchive):
        virtual.run_virtual_fleet(scenario, 1, lambda _: None)
    adversary_count = scenario.fleet.adversary_count if attack_count else 0
    indexes = [int(agent.name.removeprefix(SIMULATED_NAME_PREFIX)) for agent in agents]
    first_count = min(adversary_count, 100)
    marked = [index for index, agent in zip(indexes, agents, strict=True) if agent.is_suspect]
    counts = Counter(index % attack_count for index in marked if index < adversary_count)
    result = {
        "settings": arguments,
        f"adversaries_in_first_{first_count}": sum(i < adversary_count for i in indexes[:first_count]),
        "marked_by_attack": [counts[index] for index in range(attack_count)],
        "marked_honest": len(marked) - counts.total(),
        "ranked": len(agents),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main(*sys.argv[1:])

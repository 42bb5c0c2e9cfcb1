"""How many of the devices that `agents suspects` names are faulty or hostile, in a simulated run.

    python -m experiments.suspects scenarios/small.toml hours=2 seed=3 fleet.attack=alie

No device reports its fault. The list is also read during the run, as the dashboard does.
"""

import json
import sys
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from fleetgrad.config.scenario import load_scenario
from fleetgrad.server.admin.api import MAX_PAGE_SIZE, ListSuspects
from fleetgrad.server.admin.changes.devices import SIMULATED_NAME_PREFIX
from fleetgrad.server.admin.queries.suspects import list_suspects
from fleetgrad.simulation import virtual
from fleetgrad.simulation.attacks.registry import create_attacks
from fleetgrad.storage.archive import Archive

INTERVAL_ROUNDS = 10


def main(scenario_path, *settings):
    scenario = load_scenario(Path(scenario_path), list(settings))
    attack_count, rankings = len(create_attacks(scenario.fleet)), []
    adversary_count = scenario.fleet.adversary_count if attack_count else 0

    class RankingArchive(Archive):
        def append_entries(self, *arguments, **options):
            super().append_entries(*arguments, **options)
            if self.state.round_index % INTERVAL_ROUNDS == 1:
                self.rank_devices()

        def close(self):
            self.rank_devices()
            super().close()

        def rank_devices(self):
            agents = list_suspects(self, ListSuspects(MAX_PAGE_SIZE), {}).agents
            rankings.append([(int(a.name.removeprefix(SIMULATED_NAME_PREFIX)), a) for a in agents])

    def count_honest_suspects(ranking):
        return Counter(a.labels["type"] for index, a in ranking if a.is_suspect and index >= adversary_count)

    with patch.object(virtual, "Archive", RankingArchive):
        virtual.run_virtual_fleet(scenario, 1, lambda _: None)
    ranking, first_count = rankings[-1], min(adversary_count, 100)
    counts = Counter(i % attack_count for i, agent in ranking if agent.is_suspect and i < adversary_count)
    result = {
        "settings": settings,
        f"adversaries_in_first_{first_count}": sum(i < adversary_count for i, _ in ranking[:first_count]),
        "suspects_by_attack": [counts[index] for index in range(attack_count)],
        "honest_suspects": count_honest_suspects(ranking),
        "most_honest_suspects": max(map(count_honest_suspects, rankings), key=Counter.total),
        "ranked": len(ranking),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main(*sys.argv[1:])

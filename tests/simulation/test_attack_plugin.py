import importlib
from pathlib import Path

from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario

EXAMPLE_DIRECTORY = Path("examples/own_attack").resolve()


def test_example_attack_is_loaded_by_import_path_and_filtered(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    overrides = ["hours=0.1"]
    report = simulate_scenario(load_scenario(EXAMPLE_DIRECTORY / "scenario.toml", overrides), 1).report
    filtered_ratios = {
        group.group: group.refusal_counts.get("filtered", 0) / group.applied_count
        for group in report.groups
        if group.group in ("honest", "adversary")
    }
    assert filtered_ratios["adversary"] > 0.5
    assert filtered_ratios["honest"] < 0.02


SCHEDULED_ATTACK = """
import numpy as np
from fleetgrad.simulation.attacks.interface import Attack, CraftedRows

outcomes, craft_times = [], []


class Scheduled(Attack):
    def create_link(self, member_index, rng):
        if member_index % 4 == 0:
            return lambda now: []
        return (lambda now: [20.0]) if member_index % 4 == 1 else super().create_link(member_index, rng)

    def iterate_sessions(self, member_index, rng):
        yield 0, 200 if member_index % 4 == 2 else 3600

    def record_outcome(self, agent_index, outcome):
        outcomes.append(((agent_index - 1) % 4, outcome))

    def craft_rows(self, context):
        members = context.own_agent_indexes - 1
        craft_times.extend((index % 4, context.fleet_seconds) for index in members)
        return CraftedRows(context.estimate_gradients(members), send_delays=3600.0 * (members % 4 == 3))
"""


def test_attack_chooses_links_sessions_and_send_times_and_sees_its_outcomes(tmp_path, monkeypatch):
    (tmp_path / "scheduled_attack.py").write_text(SCHEDULED_ATTACK)
    monkeypatch.syspath_prepend(tmp_path)
    overrides = ["hours=0.2", "fleet.online_count=200", "fleet.attack=scheduled_attack:Scheduled"]
    simulate_scenario(load_scenario(Path("scenarios/valve.toml"), overrides), 1)
    plugin = importlib.import_module("scheduled_attack")
    assert {kind for kind, _ in plugin.craft_times} == {1, 2, 3}
    assert max(time for kind, time in plugin.craft_times if kind == 2) <= 210
    assert {kind for kind, _ in plugin.outcomes} == {1, 2}
    assert plugin.outcomes.count((1, "applied")) > 0.6 * sum(kind == 1 for kind, _ in plugin.craft_times)

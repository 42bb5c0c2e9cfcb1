from pathlib import Path

from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario

EXAMPLE_DIRECTORY = Path("examples/own_attack").resolve()


def test_example_attack_is_loaded_by_import_path_and_filtered(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    report = simulate_scenario(load_scenario(EXAMPLE_DIRECTORY / "scenario.toml", ["hours=0.1"]), 1).report
    filtered_ratios = {
        group.group: group.refusal_counts.get("filtered", 0) / group.applied_count
        for group in report.groups
        if group.group in ("honest", "adversary")
    }
    assert filtered_ratios["adversary"] > 0.5
    assert filtered_ratios["honest"] < 0.02

"""A fleet on slow links whose agents choose their blocks as release 0.6.0 does."""

import pytest

from experiments.fleet_cycles import SMALL_TASK
from fleetgrad.agent import submitter
from fleetgrad.agent.submitter import select_blocks
from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.links import CellularLinks
from fleetgrad.simulation.runner import simulate_scenario


def select_released_blocks(spec, schedule, base_version, lag, is_paused, early_rounds, paused_rounds):
    return select_blocks(spec, schedule, base_version, lag, is_paused, early_rounds, paused_rounds=0)


def create_slow_links():
    """Also patch the agents: the simulator calls this plugin in the worker process that runs them."""
    submitter.select_blocks = select_released_blocks
    return CellularLinks(min_delay_seconds=590)


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_released_agents_on_600_second_links_commit_almost_every_round_after_100_minutes(monkeypatch):
    monkeypatch.setattr(submitter, "select_blocks", select_released_blocks)  # restores this process's module
    overrides = ["hours=2", "fleet.attack=none", "fleet.online_count=1500", "fleet.enrolled_count=10000"]
    scenario = load_scenario(
        None, [*SMALL_TASK, *overrides, f"fleet.link_model={__name__}:create_slow_links"]
    )
    progress = []
    simulate_scenario(scenario, 1, progress.append)
    assert sum(not point.pause_reason for point in progress[200:240]) >= 36

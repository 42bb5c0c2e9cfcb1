"""The page's alarms, on the log of a simulated fleet."""

import pytest
from msgspec.structs import replace

from fleetgrad.config.scenario import load_scenario
from fleetgrad.server.admin import api
from fleetgrad.server.admin.monitoring.events import EventHistory
from fleetgrad.server.admin.monitoring.round_statistics import RoundStatistics
from fleetgrad.server.admin.queries.suspects import list_suspects
from fleetgrad.simulation import virtual
from tests.server.dashboard.harness import HEALTHY

VERSION_COUNT = 200
SETTINGS = [
    "hours=1.8",
    "policy.hidden_sizes=[32]",
    "fleet={enrolled_count=2000, online_count=500, adversary_fraction=0}",
    "evaluation.episode_count=50",
]


@pytest.mark.slow
def test_honest_fleet_raises_no_alarm_in_200_versions(viewer, monkeypatch):
    statistics, events, commit_local_round = RoundStatistics(), EventHistory(), virtual.commit_local_round
    pages = []

    def commit_and_record_round(archive, *arguments):
        body = commit_local_round(archive, *arguments)
        snapshot, state = statistics.update_snapshot(archive), archive.state
        if body.step and state.version % 10 == 0:
            dashboard = replace(
                HEALTHY,
                status=replace(HEALTHY.status, version=state.version, active_count=state.active_count),
                returns=[],
                rounds=snapshot.rounds,
                labels=snapshot.labels,
                events=events.update_events(archive),
                unix_time=snapshot.rounds[-1].unix_time,
            )
            pages.append((dashboard, list_suspects(archive, api.ListSuspects(10), {})))
        return body

    monkeypatch.setattr(virtual, "commit_local_round", commit_and_record_round)
    virtual.run_virtual_fleet(load_scenario(None, SETTINGS), 2, lambda _: None)
    assert pages[-1][0].status.version >= VERSION_COUNT
    for dashboard, viewer.suspects in pages:
        assert viewer.suspects.suspect_count <= 0.02 * dashboard.status.active_count
        viewer.show_dashboard(dashboard)
        viewer.expect_states("Training")

"""The learner doubles the default rotation if submissions without the active block keep rounds paused."""

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import Device, Enrolment, OperatorPause, Reconfiguration
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.server.admin.queries.log_queries import describe_entry
from fleetgrad.simulation.virtual import commit_local_round
from tests.coordinator.harness import SLOTS, Coordinator, select_agents_with_slot

WINDOW_ROUNDS = 4
ACTIVE_AGENTS, OFFLINE_AGENTS = range(1, 1001), range(1001, 5001)


def run_windows(coordinator, window_count, row_agents, stale_agents=(), **stale_fields):
    """Each agent submits once per window. Return the count of new versions."""
    first_version = coordinator.state.version
    (gradient, _) = coordinator.clients[0].create_submission().gradients.values()
    for _ in range(window_count * WINDOW_ROUNDS):
        state = coordinator.state
        fields = (state.window.index, state.version, bytes(8))
        row_indexes = select_agents_with_slot(row_agents, state.slot_span)
        stale_indexes = select_agents_with_slot(stale_agents, state.slot_span)
        candidates = [Candidate(index, *fields, gradient) for index in row_indexes]
        candidates += [replace(Candidate(index, *fields, b""), **stale_fields) for index in stale_indexes]
        commit_local_round(coordinator.archive, coordinator.learner, SLOTS, candidates, 0.0)
    return coordinator.state.version - first_version


def create_steady_coordinator(warm_up_windows=3, **settings):
    windows = {"min_window_rounds": WINDOW_ROUNDS, "max_window_rounds": WINDOW_ROUNDS}
    defaults = {"min_active_agents": len(ACTIVE_AGENTS), "max_version_lag": 60, "rotation_versions": 30}
    coordinator = Coordinator(1, **windows | defaults | settings)
    coordinator.commit(Enrolment([Device(f"device-{i}", bytes(32)) for i in range(1, OFFLINE_AGENTS.stop)]))
    run_windows(coordinator, warm_up_windows, ACTIVE_AGENTS)
    return coordinator


def test_rotation_doubles_once_and_the_audit_names_the_cause():
    coordinator = create_steady_coordinator()
    archive, config = coordinator.archive, coordinator.state.config
    run_windows(coordinator, 6, ACTIVE_AGENTS[:300], ACTIVE_AGENTS[300:])
    assert coordinator.state.config == replace(config, rotation_versions=60)
    (entry,) = [e for e in archive.iterate_admin_entries() if isinstance(e.body, Reconfiguration)]
    assert describe_entry(archive, entry).details.startswith("rotation_versions=60; automatic: ")
    assert run_windows(coordinator, 3, ACTIVE_AGENTS) >= 2 * WINDOW_ROUNDS


@pytest.mark.parametrize(
    ("stale_agents", "stale_fields"),
    [
        ((), {}),
        ([*ACTIVE_AGENTS[800:], *OFFLINE_AGENTS], {}),
        (ACTIVE_AGENTS[300:], {"has_outdated_settings": True}),
        (ACTIVE_AGENTS[300:], {"is_malformed": True}),
    ],
    ids=["outage", "hostile_fifth_and_inactive_devices", "outdated_settings", "malformed"],
)
def test_pauses_with_another_cause_keep_the_rotation(stale_agents, stale_fields):
    coordinator = create_steady_coordinator()
    assert run_windows(coordinator, 4, ACTIVE_AGENTS[:300], stale_agents, **stale_fields) < WINDOW_ROUNDS
    assert coordinator.state.config.rotation_versions == 30


@pytest.mark.parametrize("settings", [{"rotation_versions": 29}, {"max_version_lag": 30}])
def test_chosen_or_sufficient_rotation_is_kept(settings):
    coordinator = create_steady_coordinator(**settings)
    config = coordinator.state.config
    assert run_windows(coordinator, 4, ACTIVE_AGENTS[:300], ACTIVE_AGENTS[300:]) < WINDOW_ROUNDS
    assert coordinator.state.config == config


def test_operator_pause_keeps_the_rotation():
    coordinator = create_steady_coordinator()
    coordinator.commit(OperatorPause("maintenance"))
    run_windows(coordinator, 4, ACTIVE_AGENTS[:300], ACTIVE_AGENTS[300:])
    assert coordinator.state.config.rotation_versions == 30


def test_default_rotation_that_an_operator_assigned_is_kept():
    coordinator = create_steady_coordinator()
    coordinator.commit(Reconfiguration(coordinator.state.config, ("rotation_versions",)))
    assert run_windows(coordinator, 4, ACTIVE_AGENTS[:300], ACTIVE_AGENTS[300:]) < WINDOW_ROUNDS
    assert coordinator.state.config.rotation_versions == 30


@pytest.mark.parametrize(
    ("slow_count", "version_count", "expected_rotation"),
    [(1000, 12, 60), (300, 12, 30), (1000, 32, 30)],
    ids=["slow_fleet", "slow_minority", "change_would_move_the_block"],
)
def test_slow_rows_double_the_rotation_before_any_lacks_the_block(
    slow_count, version_count, expected_rotation
):
    """bound-3: the submissions in transit follow the old rotation, so a later change causes more pauses."""
    coordinator = create_steady_coordinator()
    run_windows(coordinator, (version_count - 12) // WINDOW_ROUNDS, ACTIVE_AGENTS)
    run_windows(coordinator, 8, ())
    state, (gradient, _) = coordinator.state, coordinator.clients[0].create_submission().gradients.values()
    candidates = [
        Candidate(index, state.window.index, state.version - 5 * (index <= slow_count), bytes(8), gradient)
        for index in select_agents_with_slot(ACTIVE_AGENTS, state.slot_span)
    ]
    for round_candidates in (candidates, []):
        commit_local_round(coordinator.archive, coordinator.learner, SLOTS, round_candidates, 0.0)
    assert coordinator.state.version == state.version + 1
    assert coordinator.state.config.rotation_versions == expected_rotation


def run_delayed_rounds(coordinator, round_count, agents, delay_rounds):
    """Each row has the version that was the head `delay_rounds` earlier. Return the windows' lengths."""
    (gradient, _), window_lengths = coordinator.clients[0].create_submission().gradients.values(), []
    for _ in range(round_count):
        state = coordinator.state
        recent_rounds = coordinator.archive.iterate_rounds(max(state.round_index - delay_rounds, 0))
        base_version = state.version - sum(body.step is not None for body in recent_rounds)
        candidates = [
            Candidate(index, state.window.index, base_version, bytes(8), gradient)
            for index in select_agents_with_slot(agents, state.slot_span)
        ]
        commit_local_round(coordinator.archive, coordinator.learner, SLOTS, candidates, 0.0)
        window_lengths.append(state.window.round_count)
    return window_lengths


@pytest.mark.parametrize(("delay_rounds", "expected_rotation"), [(45, 60), (20, 30)])
def test_new_slow_fleet_gets_the_longer_rotation_without_a_pause(delay_rounds, expected_rotation):
    """bound-3: after version 30, a change would make the submissions in transit stale."""
    coordinator = create_steady_coordinator(warm_up_windows=0)
    run_delayed_rounds(coordinator, 30, ACTIVE_AGENTS, delay_rounds)
    assert (coordinator.state.version, coordinator.state.config.rotation_versions) == (30, expected_rotation)


@pytest.mark.parametrize(("delay_rounds", "expects_cut"), [(45, False), (2, True)])
def test_announced_windows_are_cut_only_if_most_agents_learn_of_it_in_time(delay_rounds, expects_cut):
    """bound-3: a cut moves slots, whose missing rows then cause further cuts."""
    coordinator = create_steady_coordinator(min_window_rounds=8, max_window_rounds=8, warm_up_windows=0)
    run_delayed_rounds(coordinator, 64, ACTIVE_AGENTS, delay_rounds)
    version = coordinator.state.version
    window_lengths = run_delayed_rounds(coordinator, 48, ACTIVE_AGENTS[:600], delay_rounds)
    assert (min(window_lengths) < 8) == expects_cut
    assert coordinator.state.version >= version + 8

import asyncio
import socket
import time
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.coordinator.entries import JobPart, Round, Step
from fleetgrad.coordinator.manifest import encode_manifest
from fleetgrad.server.admin.monitoring import status
from fleetgrad.server.admin.monitoring.commit_age import compute_commit_age_seconds
from fleetgrad.server.admin.monitoring.round_trips import measure_round_trip_seconds
from tests.coordinator.harness import Coordinator


@given(st.lists(st.sampled_from(["version", "pause", "other"]), max_size=12))
def test_commit_age_covers_the_paused_rounds_although_the_timestamp_is_in_the_future(kinds):
    coordinator, paused_count = Coordinator(1), 0
    coordinator.now = time.time() + 6 * 3600
    for kind in ["version", *kinds]:
        state = coordinator.state
        step = Step(state.version + 1, b"", state.policy_digest) if kind == "version" else None
        body = Round(
            state.round_index, step, encode_manifest([]), "" if step else kind, True, 0, 0, 0, 1, 1.0, {}
        )
        coordinator.commit(JobPart(b"") if kind == "other" else body)
        paused_count = 0 if step else paused_count + (kind == "pause")
    assert compute_commit_age_seconds(coordinator.archive, None) == 30 * paused_count
    assert compute_commit_age_seconds(coordinator.archive, time.monotonic()) >= 30 * paused_count
    assert compute_commit_age_seconds(coordinator.archive, time.monotonic() - 900) >= 900


def test_round_trip_is_measured_without_the_peer_process():
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        assert 0 < asyncio.run(measure_round_trip_seconds(*address, 30)) < 30
    assert asyncio.run(measure_round_trip_seconds(*address, 30)) is None


@pytest.mark.parametrize(("election_timeout_ms", "has_warning"), [(500, True), (1500, False)])
def test_remote_replica_serves_and_a_short_election_timeout_is_named(
    monkeypatch, election_timeout_ms, has_warning
):
    async def fetch_document(session, url, schema, timeout_seconds):
        has_answer = schema is status.GatewayStatus and timeout_seconds > 3 * 0.3
        return SimpleNamespace(refusal_reason="", pending_agent_count=0) if has_answer else None

    monkeypatch.setattr(status, "fetch_document", fetch_document)
    monkeypatch.setattr(status, "measure_round_trip_seconds", lambda *_: asyncio.sleep(0, 0.3))
    config = SimpleNamespace(
        name="near", election_timeout_ms=election_timeout_ms, get_phase=lambda _: "active"
    )
    config.apply_membership, follower = (
        lambda _: config,
        SimpleNamespace(state=SimpleNamespace(membership=None)),
    )
    replica = SimpleNamespace(name="far", host="", supervisor_port=1, gateway_ports=[2], format_url=str)
    result = asyncio.run(
        status.StatusCollector(config, None, None, None, follower)._fetch_replica_status(replica, 1)
    )
    assert (result.state, "set at least 1500" in result.detail) == ("serving", has_warning)


@pytest.mark.parametrize(
    ("round_trip_seconds", "expected_state"), [(0.001, "serving"), (None, "unreachable")]
)
def test_busy_gateway_is_awaited_only_on_a_host_that_accepts_connections(
    monkeypatch, round_trip_seconds, expected_state
):
    async def fetch_document(session, url, schema, timeout_seconds):
        has_answer = schema is status.GatewayStatus and timeout_seconds > 1.0
        return SimpleNamespace(refusal_reason="", pending_agent_count=0) if has_answer else None

    monkeypatch.setattr(status, "fetch_document", fetch_document)
    monkeypatch.setattr(status, "measure_round_trip_seconds", lambda *_: asyncio.sleep(0, round_trip_seconds))
    config = SimpleNamespace(name="near", election_timeout_ms=500, get_phase=lambda _: "active")
    config.apply_membership = lambda _: config
    follower = SimpleNamespace(state=SimpleNamespace(membership=None))
    replica = SimpleNamespace(name="busy", host="", supervisor_port=1, gateway_ports=[2], format_url=str)
    collector = status.StatusCollector(config, None, None, None, follower)
    assert asyncio.run(collector._fetch_replica_status(replica, 1)).state == expected_state

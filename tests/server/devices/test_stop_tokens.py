"""A device gets a stop token while the table needs its acknowledgement, and none for others' changes."""

import pytest

from fleetgrad.coordinator import permissions
from fleetgrad.coordinator.entries import Enrolment, FormatUpgrade, Revocation
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.server.devices import columns, contact_ring
from tests.coordinator.harness import Client
from tests.server.devices.test_replay import DEVICE_COUNT, Model


@pytest.mark.parametrize("acknowledgement", ["token", "version", "rollback"])
def test_changes_for_other_devices_cause_no_token(cluster, acknowledgement):
    coordinator = cluster.coordinator
    coordinator.commit(FormatUpgrade(2))
    cluster.set_labels([1, 2], region="north")
    if acknowledgement == "rollback":
        cluster.commit_commands("raise", "rollback")
    fields = {"stop_token": cluster.fetch_policy().stop_token}
    assert fields["stop_token"]
    if acknowledgement == "version":
        coordinator.commit_versions(1)
        fields = {"highest_version_seen": 1}
    for commit_change in (
        lambda: coordinator.commit(Enrolment([Client(coordinator, "other").device])),
        lambda: coordinator.commit(Revocation([3])),
        lambda: cluster.set_share(1.0, labels={"region": "north"}),
        lambda: cluster.set_share(0.0, 600, {"region": "north"}),
        lambda: cluster.advance_ramp(cluster.list_running_ramps()[0]),
        lambda: cluster.set_labels([1], region="south"),
    ):
        commit_change()
        assert not cluster.fetch_policy(**fields).stop_token


def test_device_that_a_ramp_has_stopped_gets_no_token_for_its_later_steps(cluster):
    cluster.coordinator.commit(FormatUpgrade(2))
    cluster.set_share(1.0)
    cluster.set_share(0.0, 600)
    tokens = [b""]
    while ramps := cluster.list_running_ramps():
        cluster.advance_ramp(ramps[0])
        tokens += filter(None, [cluster.fetch_policy(stop_token=tokens[-1]).stop_token])
    assert len(tokens) == 2


@pytest.mark.parametrize("seed", range(8))
def test_device_that_echoes_its_tokens_is_never_left_in_the_counts(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(columns, "CHUNK_ROW_COUNT", 64)
    monkeypatch.setattr(contact_ring, "RECORD_COUNT", 1024)
    monkeypatch.setattr(permissions, "_MAX_HISTORY_LENGTH", (3, 64)[seed // 2 % 2])
    model, tokens = Model(tmp_path, seed), dict.fromkeys(range(DEVICE_COUNT), b"")
    cluster, rng = model.cluster, model.rng
    for _ in range(100):
        model.commit_entries()
        if rng.random() < 0.02:
            cluster.coordinator.commit(create_rollback(cluster.coordinator.archive, 0, ""))
        indexes = rng.sample(range(DEVICE_COUNT), 6)
        for index in indexes:
            gateway_index = rng.randrange(2)
            for _ in range(2):
                reply = cluster.fetch_policy(index, gateway_index=gateway_index, stop_token=tokens[index])
                tokens[index] = reply.stop_token or tokens[index]
            assert not reply.stop_token
        states = model.classify_devices(indexes)
        assert not (states.is_unstopped | states.is_rolled_back).any()

import asyncio
import os
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from nacl.bindings import crypto_scalarmult
from nacl.exceptions import CryptoError

from fleetgrad.coordinator.entries import (
    ChainError,
    Device,
    Enrolment,
    FormatUpgrade,
    OperatorPause,
    Quarantine,
    Revocation,
    decode_entry,
    encode_entry,
)
from fleetgrad.coordinator.promotion import create_promotion
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.state import create_entry
from fleetgrad.deployment.verification import verify_log
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes import devices, writes
from fleetgrad.server.admin.monitoring import status
from fleetgrad.server.admin.monitoring.events import EventHistory
from fleetgrad.server.admin.monitoring.returns import MAX_POINT_COUNT, sample_versions
from fleetgrad.server.admin.monitoring.round_statistics import RoundStatistics
from tests.coordinator.harness import OUTLIER_VALUE, Coordinator, create_restore

PRIME = 2**255 - 19
ORDER_EIGHT_POINTS = (
    325606250916557431795983626356110631294008115727848805560023387167927233504,
    39382357235489614581723060781553021112529911719440698176882885853963445705823,
)


@pytest.fixture
def coordinator():
    coordinator = Coordinator(agent_count=12)
    coordinator.commit_versions(3)
    return coordinator


def create_write_id(coordinator):
    return api.WriteId(os.urandom(16), coordinator.state.head_index)


def execute_write(coordinator, request):
    plan = writes.plan_write(coordinator.archive, request)
    coordinator.archive.append_entries([plan.entry] if plan.entry else [])
    return plan.result


def test_retried_rollback_commits_once(coordinator):
    request = api.RollBackPolicy(create_write_id(coordinator), 1, "")
    result = execute_write(coordinator, request)
    coordinator.commit_versions(2)
    assert execute_write(coordinator, request) == result
    assert (result.version, coordinator.state.version) == (4, 6)


def test_late_attempt_of_a_redundant_pause_does_not_undo_a_resumption(coordinator):
    coordinator.commit(OperatorPause("audit"))
    request = api.SetPause(create_write_id(coordinator), "audit")
    execute_write(coordinator, request)
    execute_write(coordinator, api.SetPause(create_write_id(coordinator), ""))
    execute_write(coordinator, request)
    assert coordinator.state.operator_pause_reason == ""


def test_late_attempt_of_a_redundant_enrolment_does_not_undo_a_key_rotation(coordinator):
    device = coordinator.clients[0].device
    request = api.EnrolDevices(create_write_id(coordinator), [device])
    assert execute_write(coordinator, request).device_count == 0
    coordinator.commit(Enrolment([replace(device, public_key=os.urandom(32))]))
    with pytest.raises(InputError, match="changed concurrently"):
        execute_write(coordinator, request)


def test_agent_id_collision_is_refused_within_a_request_and_against_the_log(coordinator, monkeypatch):
    enrolled_id = devices.compute_agent_id("device-0")
    monkeypatch.setattr(devices, "compute_agent_id", lambda name: enrolled_id)
    monkeypatch.setattr(devices, "hash_device_names", lambda names: np.full(len(names), enrolled_id))
    for names, other_name in ((["a", "b"], "a"), (["b"], "device-0")):
        request = api.EnrolDevices(create_write_id(coordinator), [Device(n, os.urandom(32)) for n in names])
        with pytest.raises(InputError, match=f"'b' has the same agent ID as name='{other_name}'"):
            execute_write(coordinator, request)


@pytest.mark.parametrize("high_bit", [0, 2**255])
@pytest.mark.parametrize(
    "coordinate", [0, 1, 2, 9, PRIME - 2, PRIME - 1, PRIME, PRIME + 1, PRIME + 2, *ORDER_EIGHT_POINTS]
)
def test_key_check_agrees_with_libsodium(coordinate, high_bit):
    key = (coordinate + high_bit).to_bytes(32, "little")
    try:
        is_accepted = bool(crypto_scalarmult(bytes(range(32)), key))
    except CryptoError:
        is_accepted = False
    assert devices.is_usable_public_key(key) == is_accepted


def test_verification_finds_every_changed_entry(coordinator):
    entries = coordinator.archive.read_entries(1, 100)
    summary = verify_log(lambda: [entries[:2], entries[2:]])
    assert (summary.head_hash, summary.version_count) == (coordinator.state.head_hash.hex(), 3)
    for index in range(len(entries) - 1):
        changed_entry = encode_entry(replace(decode_entry(entries[index]), unix_time=-1.0))
        with pytest.raises(ChainError, match=f"at index={index + 2}:"):
            verify_log([[*entries[:index], changed_entry, *entries[index + 1 :]]].copy)


def test_verification_finds_weights_that_do_not_match_their_digest(coordinator):
    *entries, last_data = coordinator.archive.read_entries(1, 100)
    entry = decode_entry(last_data)
    step = replace(entry.step, update=decode_entry(entries[-1]).step.update)
    with pytest.raises(ChainError, match="weights of version=3"):
        verify_log(lambda: [entries, [encode_entry(replace(entry, body=replace(entry.body, step=step)))]])


def test_statistics_count_each_round_once_by_label_and_omit_per_device_labels(coordinator):
    clients = coordinator.clients
    coordinator.commit(
        Enrolment(
            [
                replace(c.device, labels={"site": "ab"[i // 6], "serial": str(i)})
                for i, c in enumerate(clients)
            ]
        )
    )
    statistics = RoundStatistics()
    statistics.update_snapshot(coordinator.archive)
    for index, client in enumerate(clients):
        client.submit(client.create_submission(OUTLIER_VALUE if index < 2 else 1.0, base_version=1))
    coordinator.close_round()
    statistics.update_snapshot(coordinator.archive)
    snapshot = statistics.update_snapshot(coordinator.archive)
    assert snapshot.outcome_totals == {"applied": 13, "filtered": 2}
    assert snapshot.rounds[-1].median_version_lag == 2
    assert [(label.key, label.value, label.outcome_counts) for label in snapshot.labels] == [
        ("site", "a", {"applied": 4, "filtered": 2}),
        ("site", "b", {"applied": 9}),
    ]
    coordinator.commit(Revocation([1]))
    snapshot = statistics.update_snapshot(coordinator.archive)
    assert (snapshot.labels[0].device_count, snapshot.labels[0].outcome_counts["filtered"]) == (5, 1)
    coordinator.commit(Quarantine([2], False, 0, ""))
    snapshot = statistics.update_snapshot(coordinator.archive)
    assert snapshot.rounds[-1].outcome_counts == {"applied": 10, "filtered": 1, "quarantined": 1}
    assert snapshot.labels[0].outcome_counts.get("filtered") is None
    assert snapshot.outcome_totals == {"applied": 13, "filtered": 2}


def test_automatic_rollback_stays_among_the_events_after_many_others(coordinator):
    archive, history = coordinator.archive, EventHistory()
    for reason in ("automatic: return_dropped", *["manual"] * 12):
        coordinator.commit(create_rollback(archive, 1, reason))
        events = history.update_events(archive)
    assert events == history.update_events(archive) == EventHistory().update_events(archive)
    assert [event.action for event in events] == ["rollback"] * 11 + ["create"]
    assert events[0].version == archive.state.version
    assert [e.details for e in events if e.is_automatic] == [
        "version 1 as version 4; automatic: return_dropped"
    ]


def test_rollback_of_an_operator_is_not_automatic_whatever_its_reason(coordinator):
    archive = coordinator.archive
    entry = decode_entry(create_entry(archive.state, create_rollback(archive, 1, "automatic: nightly"), 0.0))
    archive.append_entries([encode_entry(replace(entry, operator="ann"))])
    assert not EventHistory().update_events(archive)[0].is_automatic


def test_metrics_omit_the_round_trip_of_a_removed_replica(monkeypatch):
    async def measure_round_trip_seconds(*_):
        return 0.5

    async def fetch_report(_):
        return None

    monkeypatch.setattr(status, "measure_round_trip_seconds", measure_round_trip_seconds)
    replicas = [SimpleNamespace(name=name, host="", supervisor_port=0) for name in "abc"]
    config = SimpleNamespace(name="a", replicas=replicas, election_timeout_ms=1000)
    monkeypatch.setattr(status.StatusCollector, "_config", config)
    collector = status.StatusCollector(*[None] * 5)
    collector.fetch_report = fetch_report
    for expected_names in (["b", "c"], ["b"]):
        asyncio.run(collector.fetch_reports())
        assert list(collector.round_trip_seconds) == expected_names
        replicas.pop()


def test_return_samples_hold_the_current_version_across_pauses_and_a_restore(coordinator):
    coordinator.close_round()
    coordinator.commit(create_restore(coordinator.archive, 5000))
    coordinator.close_round()
    assert [version for _, version in sample_versions(coordinator.archive)] == [0, 0, 1, 2, 3, 3, 5000, 5000]
    coordinator.commit_versions(200)
    samples = sample_versions(coordinator.archive)
    assert len(samples) <= MAX_POINT_COUNT + 1
    assert (samples[0][1], samples[-1][1]) == (0, 5200)


def test_return_samples_hold_the_promoted_version(coordinator):
    coordinator.commit(FormatUpgrade(2))
    coordinator.commit_versions(70)
    for _ in range(2):  # one of two consecutive entries is between two samples
        coordinator.commit(promotion := create_promotion(coordinator.archive, 1, None, ""))
        coordinator.commit_versions(4)
        versions = [version for _, version in sample_versions(coordinator.archive)]
        assert promotion.policy.version in versions and versions == sorted(versions)


def test_revocation_in_a_log_from_before_release_0_5_includes_the_devices_with_the_same_key(coordinator):
    key = os.urandom(32)
    coordinator.commit(Enrolment([Device("a", key), Device("b", os.urandom(32)), Device("c", key)]))
    execute_write(coordinator, api.RevokeDevices(create_write_id(coordinator), ["c"], ""))
    assert coordinator.archive.find_revoked(range(1, 16)) == {13, 15}


def test_write_that_lost_its_index_is_reused_only_while_it_is_valid(coordinator):
    enrolment = api.EnrolDevices(create_write_id(coordinator), [Device("new", os.urandom(32))])
    rollback = api.RollBackPolicy(create_write_id(coordinator), 1, "")
    lost_enrolment, lost_rollback = (writes.plan_write(coordinator.archive, r) for r in (enrolment, rollback))
    coordinator.commit_versions(1)
    assert writes.plan_write(coordinator.archive, enrolment, lost_enrolment).body is lost_enrolment.body
    coordinator.archive.append_entries(
        [writes.plan_write(coordinator.archive, rollback, lost_rollback).entry]
    )
    assert coordinator.state.policy_digest == coordinator.archive.get_coefficients(1).digest
    coordinator.commit(Enrolment([Device("new", os.urandom(32))]))
    with pytest.raises(InputError, match="changed concurrently"):
        writes.plan_write(coordinator.archive, enrolment, lost_enrolment)


@pytest.mark.parametrize("name", ["min_active_agents", "target_round_size", "min_accepted_count"])
@pytest.mark.parametrize("value", [10**12, 10**30])
def test_count_setting_beyond_any_fleet_is_refused(coordinator, name, value):
    with pytest.raises(InputError, match=name):
        execute_write(coordinator, api.ConfigureTraining(create_write_id(coordinator), {name: str(value)}))


def test_real_time_cluster_has_one_kind_of_device_unless_both_are_allowed():
    coordinator = Coordinator(agent_count=1)

    def enrol_device(name, **options):
        request = api.EnrolDevices(create_write_id(coordinator), [Device(name, os.urandom(32))], **options)
        return execute_write(coordinator, request).device_count

    execute_write(coordinator, api.RevokeDevices(create_write_id(coordinator), ["device-0"], ""))
    assert enrol_device("simulated-0") == 1
    with pytest.raises(InputError, match="has the simulated device name='simulated-0'"):
        enrol_device("real-0")
    assert (enrol_device("real-0", allows_mixed_fleet=True), enrol_device("real-1")) == (1, 1)
    with pytest.raises(InputError, match="has the real device name='real-0'"):
        enrol_device("simulated-0")


def test_revocation_covers_a_device_that_an_earlier_release_enrolled_with_the_same_key(coordinator):
    coordinator.commit(Enrolment([replace(coordinator.clients[0].device, name="clone")]))
    execute_write(coordinator, api.RevokeDevices(create_write_id(coordinator), ["device-0"], ""))
    assert coordinator.archive.find_revoked(range(1, 14)) == {1, 13}

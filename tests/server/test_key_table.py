import asyncio
import os
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest

from fleetgrad.coordinator.entries import Device, Enrolment, Revocation
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id, derive_public_key
from fleetgrad.server.gateway import key_table
from fleetgrad.server.gateway.key_table import KeyDeriver, KeyTable
from fleetgrad.server.pacing import SchedulerTotals
from tests.coordinator.harness import SERVER_PRIVATE_KEY, Client, Coordinator
from tests.server.harness import await_condition, run_in_background


def find_record(client):
    return client.coordinator.archive.find_agent(compute_agent_id(client.device.name))


@pytest.fixture
def path(tmp_path):
    return tmp_path / "devices" / "session-keys"


def test_another_worker_gets_the_keys_without_a_derivation(path):
    client = Coordinator().clients[3]
    assert KeyTable(path, SERVER_PRIVATE_KEY).get_keys(find_record(client)) == client.keys
    with patch.object(SessionKeys, "derive_for_server", side_effect=AssertionError):
        assert KeyTable(path, SERVER_PRIVATE_KEY).get_keys(find_record(client)) == client.keys
    assert path.stat().st_mode & 0o777 == 0o600


def test_any_damaged_or_truncated_record_is_derived_again(path):
    client, table = Coordinator().clients[0], KeyTable(path, SERVER_PRIVATE_KEY)
    record = find_record(client)
    table.get_keys(record)
    data = path.read_bytes()
    for offset in range(len(data) // 2, len(data)):
        for damaged_data in (data[:offset], data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]):
            path.write_bytes(damaged_data)
            assert table.find_keys(record) is None
            assert table.get_keys(record) == client.keys
            assert path.read_bytes() == data


def test_record_of_another_device_key_or_server_key_is_not_used(path):
    coordinator, table = Coordinator(), KeyTable(path, SERVER_PRIVATE_KEY)
    table.get_keys(find_record(coordinator.clients[0]))
    assert KeyTable(path, bytes(range(1, 33))).find_keys(find_record(coordinator.clients[0])) is None
    client = Client(coordinator, "device-0", key_seed="replacement")
    coordinator.commit(Enrolment([client.device]))
    assert table.get_keys(find_record(client)) == client.keys


@pytest.mark.parametrize("function_name", ["pread", "pwrite"])
def test_failing_disk_does_not_fail_a_first_contact(path, function_name):
    client, table = Coordinator().clients[0], KeyTable(path, SERVER_PRIVATE_KEY)
    with patch.object(os, function_name, side_effect=OSError):
        assert table.get_keys(find_record(client)) == client.keys


@pytest.mark.parametrize("worker_count", [1, 3])
def test_workers_derive_each_key_once_across_enrolments(path, worker_count):
    coordinator, table = Coordinator(agent_count=1), KeyTable(path, SERVER_PRIVATE_KEY)
    agents, public_key = coordinator.archive.agents, derive_public_key(bytes(32))
    coordinator.commit(Enrolment([Device("unusable-key", bytes(32))]))
    derivers = [KeyDeriver(table, agents, index, worker_count) for index in range(worker_count)]
    with patch.object(table, "get_keys", wraps=table.get_keys) as get_keys:
        for count in (30, 1, 100, 27):
            coordinator.commit(Enrolment([Device(f"{count}-{i}", public_key) for i in range(count)]))
            for deriver in derivers:
                while deriver.derive_chunk():
                    pass
    records = [call.args[0] for call in get_keys.call_args_list]
    assert sorted(record.agent_index for record in records) == list(range(1, 161))
    assert [record.name for record in records if not table.find_keys(record)] == ["unusable-key"]


def test_derivation_pauses_while_the_worker_is_busy(path):
    coordinator, table = Coordinator(agent_count=40), KeyTable(path, SERVER_PRIVATE_KEY)
    deriver = KeyDeriver(table, coordinator.archive.agents, 0, 1)
    last_record, readings, is_busy = find_record(coordinator.clients[-1]), [0.0], True

    def get_cpu_seconds():
        readings.append(readings[-1] + 1000 * (is_busy and len(readings) > 2))
        return readings[-1]

    async def run_test():
        nonlocal is_busy
        async with run_in_background(deriver.derive_keys(get_cpu_seconds)):
            await await_condition(lambda: len(readings) > 8)
            assert table.find_keys(last_record) is None
            is_busy = False
            await await_condition(lambda: table.find_keys(last_record))

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("cpu_share", "run_queue_share", "is_derived"), [(0.4, 0.1, True), (0.9, 0.0, False), (0.15, 0.8, False)]
)
def test_derivation_continues_only_while_the_worker_has_spare_time(
    path, monkeypatch, cpu_share, run_queue_share, is_derived
):
    coordinator, table = Coordinator(agent_count=40), KeyTable(path, SERVER_PRIVATE_KEY)
    deriver, pauses = KeyDeriver(table, coordinator.archive.agents, 0, 1), []

    async def advance_clock(seconds):
        pauses.append(max(seconds, 0.01))
        if len(pauses) == 20:
            raise TimeoutError

    clock = SimpleNamespace(monotonic=lambda: sum(pauses), process_time=lambda: cpu_share * sum(pauses))
    monkeypatch.setattr(key_table, "time", clock)
    monkeypatch.setattr(key_table, "asyncio", SimpleNamespace(sleep=advance_clock))
    monkeypatch.setattr(
        key_table, "read_scheduler_totals", lambda: SchedulerTotals(run_queue_share * sum(pauses), 0)
    )
    with pytest.raises(TimeoutError):
        asyncio.run(deriver.derive_keys())
    assert bool(table.find_keys(find_record(coordinator.clients[-1]))) == is_derived


def test_record_that_was_read_before_a_revocation_is_revoked():
    coordinator, agent_id = Coordinator(), compute_agent_id("device-0")
    sessions, record = coordinator.gateways[0].sessions, coordinator.archive.find_agent(agent_id)
    sessions.add_sessions({agent_id: record})
    coordinator.commit(Revocation([record.agent_index]))
    assert sessions.rows["is_revoked"][sessions.find_indexes(np.array([agent_id]))].tolist() == [True]

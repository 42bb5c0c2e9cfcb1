"""An enrolment gives the same columns in a child process, and whatever its devices' indexes are."""

import contextlib
import random

import msgspec
import pytest

from fleetgrad.coordinator.entries import Device, Enrolment, Revocation, Rollout
from fleetgrad.coordinator.rollout import compute_threshold, may_device_act
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server import enrolment_pool
from fleetgrad.server.admin.changes import key_history
from fleetgrad.server.admin.changes.devices import hash_public_keys
from fleetgrad.server.devices import enrolments, permissions
from fleetgrad.server.devices.labels import hash_label
from fleetgrad.server.devices.table import DeviceTable
from fleetgrad.storage.archive import DamagedArchiveError
from tests.coordinator.harness import Coordinator
from tests.server.devices.test_replay import record_calls

NAME_PREFIXES = ("device-", 'a"\\', "é\n", "\x7f\U0001f600")


def create_log(path, seed):
    """It has new, repeated and mixed enrolments in any order, rounds, and several keys of the rollout."""
    rng, coordinator, names = random.Random(seed), Coordinator(0, path), []
    for step in range(30):
        new_names = [
            f"{rng.choice(NAME_PREFIXES[: step % 4 + 1])}{step}-{i}" for i in range(rng.randrange(9))
        ]
        start = rng.randrange(len(names) + 1)
        batch = rng.choice([new_names, new_names, names[start : start + 9], names[-3:] + new_names])
        batch = rng.choice([batch, batch, batch[::-1], batch + batch[:1]])
        names += [name for name in dict.fromkeys(batch) if name not in names]
        labels = [{key: rng.choice("x\n") for key in rng.sample("abc", rng.randrange(4))} for _ in batch]
        coordinator.commit(Enrolment(list(map(Device, batch, [bytes(32)] * len(batch), labels))))
        if step % 3 == 0:
            coordinator.close_round([])
        if step % 8 == 5:
            coordinator.commit(Rollout(bytes([step // 16]) * 16, rng.random()))
    coordinator.commit(Revocation([2]))
    return coordinator.archive, names


def build_table(directory, archive):
    table = DeviceTable(directory, "", "a", {"a": 0})
    table.follow_log(archive)
    table.close()
    columns = table.permissions.columns
    return table.permissions.log, {name: columns[name].tolist() for name in columns.names}


@pytest.fixture
def local_conversions(monkeypatch):
    calls = []
    monkeypatch.setattr(permissions, "convert_enrolment", record_calls(enrolments.convert_enrolment, calls))
    return calls


def enable_children(monkeypatch, min_entry_bytes=0):
    monkeypatch.setattr(enrolment_pool, "_MIN_BACKLOG_BYTES", 0)
    monkeypatch.setattr(enrolment_pool, "_MIN_ENTRY_BYTES", min_entry_bytes)
    monkeypatch.setattr(enrolment_pool, "count_threads", lambda: 2)


@pytest.mark.parametrize("seed", range(8))
def test_columns_equal_the_devices_of_the_archive(tmp_path, seed):
    archive, names = create_log(tmp_path / "archive", seed)
    log, columns = build_table(tmp_path, archive)
    assert log.device_count == len(names)
    for agent_id in map(compute_agent_id, names):
        agent, rollout = archive.find_agent(agent_id), archive.state.rollout
        row = {name: values[agent.agent_index] for name, values in columns.items()}
        labels = msgspec.json.decode(agent.labels_json)
        assert (row["agent_id"], row["threshold"]) == (agent_id, compute_threshold(rollout.key, agent_id))
        assert {row[f"label_{i}"] for i in range(3)} - {0} == set(map(hash_label, labels.items()))
        may_act = may_device_act(rollout, agent_id, labels) and not agent.is_revoked
        assert (row["start_index"] > row["stop_index"]) == may_act


@pytest.mark.parametrize(("min_entry_bytes", "replayed_count"), [(0, 1000), (300, 20)])
def test_children_give_the_same_table(
    tmp_path, monkeypatch, local_conversions, min_entry_bytes, replayed_count
):
    monkeypatch.setattr(permissions, "_MAX_REPLAYED_ENTRY_COUNT", replayed_count)
    archive, _ = create_log(tmp_path / "archive", 0)
    expected, enrolment_count = build_table(tmp_path, archive), len(local_conversions)
    local_conversions.clear()
    enable_children(monkeypatch, min_entry_bytes)
    assert build_table(tmp_path, archive) == expected
    assert bool(min_entry_bytes) == bool(local_conversions) and len(local_conversions) < enrolment_count


def test_killed_child_leaves_the_rest_to_the_table(tmp_path, monkeypatch, local_conversions):
    archive, _ = create_log(tmp_path / "archive", 1)
    expected, apply_entry = build_table(tmp_path, archive), DeviceTable._apply_entry

    def kill_children(table, archive, entry):
        for child in table._pool._executor.list_processes() if entry.index == 3 else ():
            child.kill()
        apply_entry(table, archive, entry)

    local_conversions.clear()
    enable_children(monkeypatch)
    monkeypatch.setattr(DeviceTable, "_apply_entry", kill_children)
    assert build_table(tmp_path, archive) == expected
    assert local_conversions


def test_idle_children_end_without_a_new_entry(tmp_path, monkeypatch):
    enable_children(monkeypatch)
    archive, table = create_log(tmp_path / "archive", 2)[0], DeviceTable(tmp_path, "", "a", {"a": 0})
    table.follow_log(archive)
    [child] = table._pool._executor.list_processes()
    monkeypatch.setattr(enrolment_pool, "_IDLE_SECONDS", 0)
    table.follow_log(archive)
    assert child.poll() is not None


def test_children_give_the_same_key_history(tmp_path, monkeypatch):
    archive, names = create_log(tmp_path / "archive", 3)
    enable_children(monkeypatch)
    monkeypatch.setattr(key_history, "_UNPOOLED_ENTRY_COUNT", 5)
    monkeypatch.setattr(key_history, "decode_entry", record_calls(key_history.decode_entry, calls := []))
    with contextlib.closing((history := key_history.KeyHistory())._pool):
        history.read_new_entries(archive)
    assert 0 < len(calls) <= 5
    holders = history.find_holders(hash_public_keys([bytes(32)]))
    assert holders == sorted((0, compute_agent_id(name)) for name in names)


@pytest.mark.parametrize("change", ["agent_id = 7", "name = 'other'", "agent_index = 999"])
def test_damaged_row_of_a_new_device_is_reported(tmp_path, change):
    archive = Coordinator(5).archive
    archive.connection.execute(f"UPDATE agents SET {change} WHERE agent_index = 3")
    with pytest.raises(DamagedArchiveError):
        build_table(tmp_path, archive)

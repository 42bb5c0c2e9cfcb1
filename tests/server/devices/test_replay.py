"""The table equals a replay of the log and the contacts, whatever happens to its process and its files."""

import contextlib
import errno
import random
import shutil
import tempfile
import threading
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fleetgrad.coordinator import ramps
from fleetgrad.coordinator.entries import (
    MAX_ISOLATION_SECONDS,
    Enrolment,
    FormatUpgrade,
    Reconfiguration,
    RestoreKind,
    Revocation,
)
from fleetgrad.coordinator.ramps import MAX_RAMP_COUNT
from fleetgrad.coordinator.rollout import may_device_act
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.devices import checkpoints, columns, contact_ring, permissions, shares, table
from fleetgrad.server.devices.leases import classify_devices
from fleetgrad.server.devices.permissions import EXPIRY_SECONDS, LogSummary, Permissions
from fleetgrad.server.devices.records import RECORD
from fleetgrad.server.devices.saved_table import SavedCheckpoint
from fleetgrad.server.devices.table import PageCursor
from tests.coordinator.harness import Client
from tests.server.devices.harness import Cluster

DEVICE_COUNT = 24
PERIOD_NAMES = ("first_start_index", "previous_stop_index", "start_index", "stop_index")


class Model:
    """Decides each device after each entry by `may_device_act`, and applies replies as a device does."""

    def __init__(self, directory, seed):
        self.rng, self.cluster = random.Random(seed), Cluster(directory, DEVICE_COUNT)
        self.periods, self.leases = defaultdict(lambda: [0, 0, 0, 0]), set()
        self.cluster.coordinator.commit(FormatUpgrade(2 + seed % 2))
        self.old_files = {}

    def choose_labels(self, probability):
        return {key: self.rng.choice("xy") for key in "abc" if self.rng.random() < probability}

    def update_periods(self):
        archive = self.cluster.coordinator.archive
        for index, client in enumerate(self.cluster.clients):
            record = archive.find_agent(agent_id := compute_agent_id(client.device.name))
            may_act = may_device_act(archive.state.rollout, agent_id, msgspec.json.decode(record.labels_json))
            first_start, _, start, stop = self.periods[index]
            if may_act and not record.is_revoked:
                if start <= stop:
                    self.periods[index] = [first_start or archive.head_index, stop, archive.head_index, stop]
            elif start > stop:
                self.periods[index][3] = archive.head_index

    def commit_entries(self):
        rng, cluster, choice = self.rng, self.cluster, self.rng.random()
        if choice < 0.4:
            fraction, labels = rng.choice([0, 0, 0.3, 0.7, 1, 1]), self.choose_labels(0.3)
            seconds = rng.choice([0, 3, 8]) * (len(cluster.list_running_ramps()) < MAX_RAMP_COUNT)
            cluster.set_share(fraction, seconds, labels, rng.random() < 0.3)
        elif choice < 0.55:
            indexes = rng.sample(range(len(cluster.clients)), 8)
            cluster.set_labels(indexes, **self.choose_labels(0.8))
        elif choice < 0.6:
            cluster.clients.append(Client(cluster.coordinator, f"device-{len(cluster.clients)}"))
            cluster.set_labels([-1], **self.choose_labels(0.8))
        elif choice < 0.63:
            cluster.coordinator.commit(Revocation([rng.randint(1, DEVICE_COUNT)]))
        elif running_ramps := cluster.list_running_ramps():
            cluster.advance_ramp(rng.choice(running_ramps))
        self.update_periods()

    def poll_devices(self):
        for index in self.rng.sample(range(DEVICE_COUNT), 2):
            reply = self.cluster.fetch_policy(index, gateway_index=self.rng.randrange(2))
            if getattr(reply, "may_act", False):
                self.leases.add(index)
            else:
                self.leases.discard(index)
                self.cluster.clients[index].request(stop_token=reply.stop_token)

    def inject_fault(self, monkeypatch):
        rng, replica = self.rng, self.cluster.counting
        paths = sorted((replica.directory / "table").glob("*"))
        match rng.randrange(12):
            case 0 | 1 | 2:
                replica.table.save_checkpoint()
                check_checkpoint(replica)
            case 3 | 4:
                replica.open_table()
            case 5:
                with monkeypatch.context() as patch, contextlib.suppress(OSError):
                    fail_write(patch, rng.randrange(6))
                    replica.table.save_checkpoint()
            case 6 if paths:
                content = bytearray((path := rng.choice(paths)).read_bytes() or b"0")
                content[rng.randrange(len(content))] ^= 1
                path.write_bytes(rng.choice([content, bytes(len(content)), content[:3]]))
            case 7 if paths:
                rng.choice(paths).unlink()
            case 8:
                shutil.rmtree(replica.directory / "table", ignore_errors=True)
            case 9:  # a copy of a running replica mixes files of different times
                for path, content in self.old_files.items():
                    if rng.random() < 0.5 and path.parent.exists():
                        path.write_bytes(content)
                self.old_files = {path: path.read_bytes() for path in paths}

    def classify_devices(self, indexes):
        self.cluster.counting.synchronize_table([self.cluster.serving])
        return self.cluster.counting.run_query(classify_devices, np.array(indexes) + 1)

    def check_table(self):
        cluster, rows = self.cluster, np.arange(1, len(self.cluster.clients) + 1)
        cluster.counting.update_table()
        actual = np.array([cluster.counting.table.permissions.columns[name][rows] for name in PERIOD_NAMES])
        assert actual.T.tolist() == [self.periods[row - 1] for row in rows]
        states = cluster.counting.run_query(classify_devices, rows)
        assert all(states.is_unstopped[i] or states.is_in_rollout[i] for i in self.leases)


def check_checkpoint(replica):
    """A segment's file may be damaged. Otherwise no write is missing from it."""
    directory = replica.directory / "table"
    for group, saved in checkpoints.read_manifest(directory).groups.items():
        expected = getattr(replica.table, group).columns
        actual = columns.Columns({name: expected[name].dtype for name in expected.names})
        with tempfile.TemporaryDirectory() as name:  # loading deletes damaged files
            if checkpoints.load_columns(shutil.copytree(directory, Path(name) / "table"), saved, actual):
                assert all((actual[name] == expected[name]).all() for name in expected.names)


def fail_write(monkeypatch, write_count):
    write_file, counts = checkpoints.write_file_durably, iter(range(write_count))

    def write_until_full(path, content):
        if next(counts, None) is None:
            raise OSError(errno.ENOSPC, "the disk is full")
        write_file(path, content)

    monkeypatch.setattr(checkpoints, "write_file_durably", write_until_full)


@pytest.mark.parametrize("seed", range(12))
def test_table_equals_a_replay_through_crashes_and_damage(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(columns, "SEGMENT_ROW_COUNT", 16)
    monkeypatch.setattr(columns, "CHUNK_ROW_COUNT", 13)
    monkeypatch.setattr(contact_ring, "RECORD_COUNT", 1024)
    monkeypatch.setattr(ramps, "_MAX_WHOLE_ROLLOUT_BYTES", 0)
    model = Model(tmp_path, seed)
    serving, counting = model.cluster.serving, model.cluster.counting
    for step in range(100):
        model.commit_entries()
        model.poll_devices()
        model.inject_fault(monkeypatch)
        model.check_table()
        if step % 10 == 9:
            counting.synchronize_table([serving])
            serving.synchronize_table([counting])
            assert counting.summarize_rollout() == serving.summarize_rollout()


@pytest.mark.parametrize("seed", range(12))
def test_complete_pass_has_every_record_whichever_table_crashes(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(contact_ring, "RECORD_COUNT", 4)  # a crash then loses records
    monkeypatch.setattr(columns, "CHUNK_ROW_COUNT", 1024)
    model = Model(tmp_path, seed)
    replicas = [model.cluster.serving, model.cluster.counting]
    for _ in range(60):
        model.commit_entries()
        model.poll_devices()
        replica, peer = model.rng.sample(replicas, 2)
        replica.update_table()
        model.rng.choice([replica.table.save_checkpoint, replica.open_table, replica.update_table])()
        if model.rng.random() < 0.5:
            replica.synchronize_table([peer])
            own, other = (r.table.records.columns for r in (replica, peer))
            for name in ("grant_index", "acknowledged_index", "released_index", "report_index"):
                assert (own[name] >= other[name]).all()


def count_applied_entries(monkeypatch):
    indexes, apply_entry = [], Permissions.apply_entry

    def record_entry(self, archive, entry):
        indexes.append(entry.index)
        apply_entry(self, archive, entry)

    monkeypatch.setattr(Permissions, "apply_entry", record_entry)
    return indexes


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_restart_after_a_crash_replays_only_the_tail(cluster, monkeypatch, is_disk_full):
    cluster.counting.table.save_checkpoint()
    cluster.commit_commands("raise", "revoke", "stop")
    cluster.count_devices()
    if is_disk_full:
        monkeypatch.setattr(table, "_CHECKPOINT_INTERVAL_SECONDS", 0)
        fail_write(monkeypatch, 2)
        cluster.counting.table.save_due_checkpoint()
    indexes, head_index = count_applied_entries(monkeypatch), cluster.coordinator.archive.head_index
    cluster.counting.open_table()
    cluster.counting.update_table()
    assert indexes == [head_index - 2, head_index - 1, head_index]


def test_table_changes_while_a_checkpoint_of_its_earlier_state_is_written(cluster, monkeypatch):
    replica, is_released, write_file = cluster.counting, threading.Event(), checkpoints.write_file_durably
    monkeypatch.setattr(table, "_CHECKPOINT_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(checkpoints, "write_file_durably", lambda *a: is_released.wait(60) and write_file(*a))
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    expected = cluster.summarize_rollout()
    replica.table.save_due_checkpoint()
    cluster.set_rollout(0.0)
    assert cluster.count_devices() == (1, 0)
    replica.table.save_due_checkpoint()
    assert not (replica.directory / "table" / "manifest").exists()
    is_released.set()
    replica.open_table()
    assert replica.summarize_rollout() == expected


def test_checkpoint_hashes_only_the_columns_that_changed(cluster, monkeypatch):
    cluster.counting.table.save_checkpoint()
    cluster.counting.open_table()
    calls = []
    monkeypatch.setattr(checkpoints, "_format_file_name", record_calls(checkpoints._format_file_name, calls))
    cluster.set_rollout(1.0)
    cluster.counting.update_table()
    cluster.counting.table.save_checkpoint()
    assert {name for name, _ in calls} == {"first_start_index", "previous_stop_index", "start_index"}


def test_files_that_are_deleted_while_the_table_is_open_hide_no_device(cluster):
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    cluster.count_devices()
    shutil.rmtree(cluster.counting.directory)
    cluster.counting.shut_down()
    cluster.counting.restart_processes()
    cluster.set_rollout(0.0)
    assert cluster.count_devices()[0] >= 1


def test_step_matches_no_labels_and_a_command_matches_each_group_once(tmp_path, monkeypatch):
    cluster, calls = Cluster(tmp_path, 64), []
    cluster.coordinator.commit(FormatUpgrade(2))
    for index in range(64):
        cluster.set_labels([index], **{key: str(index >> bit & 1) for bit, key in enumerate("abcdef")})
    for key in "abcdef":
        for value in "01":
            cluster.set_share(1.0, labels={key: value})
    cluster.count_devices()
    monkeypatch.setattr(shares, "find_current_share", record_calls(shares.find_current_share, calls))
    cluster.set_share(0.0, 4)
    cluster.counting.update_table()
    assert 0 < len(calls) < 64
    monkeypatch.setattr(shares.ShareMatcher, "match_devices", None)
    calls.clear()
    while running_ramps := cluster.list_running_ramps():
        cluster.advance_ramp(running_ramps[0])
    cluster.counting.update_table()
    assert (calls, cluster.counting.summarize_rollout().acting_count) == ([], 0)


def record_calls(function, calls):
    return lambda *arguments: calls.append(arguments) or function(*arguments)


def test_contacts_are_merged_while_the_table_catches_up(cluster, monkeypatch):
    monkeypatch.setattr(table, "_CONTACT_INTERVAL_SECONDS", 0)
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    cluster.serving.table.follow_log(cluster.coordinator.archive)
    assert cluster.serving.table.records.columns["grant_index"][1]


def test_rebuilt_table_omits_devices_enrolled_long_after_a_restore(cluster, monkeypatch):
    monkeypatch.setattr(permissions, "_MAX_REPLAYED_ENTRY_COUNT", 4)
    cluster.restore_cluster(RestoreKind.COPY)
    for index in range(3):
        cluster.acknowledge_stop(index)
    cluster.pass_time(8 * EXPIRY_SECONDS + MAX_ISOLATION_SECONDS)
    cluster.count_devices()
    cluster.coordinator.commit(Enrolment([Client(cluster.coordinator, f"new-{i}").device for i in range(5)]))
    for _ in range(4):
        cluster.pass_time(2 * EXPIRY_SECONDS)
        assert cluster.count_devices() == (0, 0)
    cluster.counting.replace_disk({})
    assert cluster.count_devices() == (0, 0)


def test_rebuilt_table_omits_leases_that_expired_in_skipped_rounds(cluster, monkeypatch):
    cluster.coordinator.commit(FormatUpgrade(2))
    cluster.coordinator.commit(Reconfiguration(replace(cluster.coordinator.state.config, lease_hours=720)))
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    cluster.set_rollout(0.0)
    cluster.pass_time(8 * EXPIRY_SECONDS)
    cluster.pass_time(1)
    assert cluster.count_devices() == (0, 0)
    monkeypatch.setattr(permissions, "_MAX_REPLAYED_ENTRY_COUNT", 1)
    cluster.counting.replace_disk({})
    assert cluster.count_devices() == (0, 0)


@pytest.mark.parametrize("page_count", [1, 2])
def test_cursor_of_an_earlier_table_skips_no_record(cluster, page_count):
    cluster.set_rollout(1.0)
    for index in (0, 2):
        cluster.fetch_policy(index)
    for _ in range(page_count):
        cluster.counting.copy_page(cluster.serving)
    cursors = cluster.counting.cursors
    cluster.counting.open_table()  # as the service does after an error
    cluster.counting.cursors = cursors
    cluster.set_rollout(0.0)
    assert cluster.count_devices()[0] >= 2
    assert cluster.count_devices() == (2, 0)


@pytest.mark.parametrize("restarted_names", [["serving"], ["counting"], ["serving", "counting"] * 2])
def test_pass_after_a_crash_has_only_the_records_after_the_checkpoints(cluster, restarted_names):
    serving, counting = cluster.serving, cluster.counting
    cluster.set_rollout(1.0)
    for index in range(2):
        cluster.fetch_policy(index)
        counting.synchronize_table([serving])
        for replica in (serving, counting) if index == 0 else ():
            replica.table.save_checkpoint()
    for name in restarted_names:
        getattr(cluster, name).open_table()
        getattr(cluster, name).table.save_checkpoint()
    cluster.fetch_policy(2)  # its change has a number that `counting` has seen
    serving.update_table()
    cursor, indexes = counting.cursors[serving.name], []
    while not indexes or cursor.first_row:
        cursor = counting.table.merge_page(serving.name, page := serving.table.read_page(cursor))
        indexes += np.frombuffer(page.records, RECORD)["agent_index"].tolist()
    assert indexes == [2, 3]
    assert cursor == counting.table.get_cursor(serving.name) != PageCursor()


def test_page_that_waits_for_the_table_does_not_postpone_a_report(cluster):
    cluster.fetch_policy()
    cluster.serving.update_table()
    page = cluster.serving.table.read_page(PageCursor())
    cluster.counting.table.merge_page(cluster.serving.name, replace(page, unix_time=5.0), 5.0)
    times = [r.table.records.columns["report_time"][1] for r in (cluster.serving, cluster.counting)]
    assert times[0] == times[1] > 0


def save_as_release_0_8_0(replica):
    device_table, directory = replica.table, replica.directory
    for group in ("permissions", "records"):
        (directory / group).mkdir()
        for name in (group_columns := getattr(device_table, group).columns).names:
            group_columns[name].tofile(directory / group / name)
    sizes = {str(path.relative_to(directory)): path.stat().st_size for path in directory.glob("*/*")}
    log = LogSummary(device_count=device_table.permissions.log.device_count)
    checkpoint = SavedCheckpoint(0.0, log, device_table._coverage, device_table._ring_cursors, sizes)
    (directory / "checkpoint").write_bytes(msgspec.msgpack.encode(checkpoint))


@pytest.mark.parametrize(("damage", "expected_count"), [(None, 1), ("deleted", 3), ("zeros", 3)])
def test_table_of_release_0_8_0_keeps_its_records_or_counts_more(cluster, damage, expected_count):
    replica = cluster.counting
    cluster.set_rollout(1.0)
    cluster.fetch_policy()
    cluster.set_rollout(0.0)
    cluster.count_devices()
    save_as_release_0_8_0(replica)
    for path in replica.directory.glob("*/*") if damage else ():
        path.write_bytes(bytes(path.stat().st_size)) if damage == "zeros" else path.unlink()
    for _ in range(2):
        replica.open_table()
        replica.update_table()
        assert replica.summarize_rollout().unstopped_count == expected_count
    assert not (replica.directory / "records").exists()

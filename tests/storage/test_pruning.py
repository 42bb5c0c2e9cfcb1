"""A pruned archive and its repository answer as the whole log does, and nothing leaves it unverified."""

import contextlib
import itertools
import random
import shutil
import sqlite3

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import (
    Device,
    Enrolment,
    Forecast,
    Quarantine,
    Reconfiguration,
    Revocation,
    Round,
)
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.population import find_agents_in_rounds
from fleetgrad.coordinator.promotion import create_promotion, create_resumption
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.state import create_entry
from fleetgrad.learning.defence.displacements import ANCHOR_PERIODS, get_anchor_version
from fleetgrad.learning.optimizer.state import OptimizerState, encode_optimizer_state
from fleetgrad.learning.referenced_versions import list_referenced_versions
from fleetgrad.protocol.messages import MAX_SEQUENCE, Fetch, OutcomeCode
from fleetgrad.repository.errors import DamagedRepositoryError, RepositoryError
from fleetgrad.repository.snapshots import SnapshotWriter, find_incomplete_skip, verify_snapshots
from fleetgrad.server.admin import api
from fleetgrad.server.admin.monitoring.returns import sample_versions
from fleetgrad.server.admin.queries.log_queries import answer_log_query
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage import pruning
from fleetgrad.storage.archive import Archive, DamagedArchiveError
from fleetgrad.storage.archive_schema import IN_MEMORY
from fleetgrad.storage.history_copy import copy_skipped_history
from fleetgrad.storage.repository_history import attach_history
from fleetgrad.storage.snapshot import PrunedHistoryError
from tests.coordinator.harness import SERVER_PRIVATE_KEY, create_restore
from tests.storage.logs import PARTITION_ROUND_COUNT, commit_round
from tests.storage.pruned_log import PrunedLog


@pytest.fixture
def log(tmp_path, short_partitions):
    return PrunedLog(tmp_path)


def count_rows(archive, table):
    return archive.connection.execute(f"SELECT count(*) FROM {table}").fetchall()[0][0]


def flip_last_bit(path):
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


def create_random_body(archive, rng):
    kind, state = rng.randrange(6), archive.state
    if kind < 2:
        source_version = archive.entries.find_latest_version_entry(rng.randint(0, state.version)).step
        rollback = create_rollback(archive, source_version.version if source_version else 0, "")
        return (
            replace(rollback, step=replace(rollback.step, update=b""), omits_update=True)
            if kind
            else rollback
        )
    return [
        create_restore(archive, state.version + rng.choice([2, 40])),
        Enrolment([Device(f"device-{rng.randrange(9)}", rng.randbytes(32), {"site": str(state.version)})]),
        Revocation([rng.randint(1, 9)]),
        Quarantine([rng.randint(1, 5)], rng.random() < 0.3, state.quarantine_index),
    ][kind - 2]


def list_answers(archive, keys):
    state = archive.state
    versions = list(filter(archive.has_version, range(state.version + 2)))
    queries = [api.ListVersions(None, 999), api.ListAdminEntries(None, 999), api.ReadRolloutEntries(999)]
    return [
        state,
        archive.read_entries(1, 999),
        list(archive.iterate_rounds(0)),
        [(version, archive.get_coefficients(version).digest) for version in reversed(versions)],
        list(map(archive.entries.find_version_at, range(state.head_index + 1))),
        [archive.entries.find_latest_version_entry(version).index for version in range(state.version + 1)],
        [answer_log_query(archive, query) for query in [*queries, *map(api.GetVersion, versions[::5])]],
        archive.agents.find_agents("agent_index", list(range(100))),
        (archive.list_quarantined(), archive.find_rollback_version()),
        archive.find_decided_keys(keys),
        [list(archive.iterate_used_ranges(index))[:1] for index in range(1, 6)],
    ]


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 5))])
def test_pruned_and_restored_archives_answer_as_the_whole_log(log, seed):
    rng, whole, keys = random.Random(seed), Archive(IN_MEMORY), []
    for _ in range(90):
        whole.append_entries(log.archive.read_entries(whole.head_index + 1, 99))
        attach_history(log.archive, log.repository, SERVER_PRIVATE_KEY)
        if rng.random() < 0.2:
            log.coordinator.commit(create_random_body(whole, rng))
        new_keys = [
            (rng.randint(1, 5), rng.choice([rng.randrange(200), rng.randrange(MAX_SEQUENCE)]))
            for _ in range(3)
        ]
        keys += new_keys
        commit_round(
            log.coordinator, set(new_keys) - log.archive.find_decided_keys(new_keys), rng.random() < 0.2
        )
        whole.append_entries(log.archive.read_entries(whole.head_index + 1, 99))
        if rng.random() < 0.3:
            log.upload_log()
            log.prune_archive(deletes_rows=rng.random() < 0.5)  # otherwise as after a crash
        if rng.random() < 0.02:
            log.change_repository()
    whole.append_entries(log.archive.read_entries(whole.head_index + 1, 99))
    log.upload_log()
    keys += [(agent_index, sequence + 1) for agent_index, sequence in keys]
    restored, expected = log.restore_archive(), list_answers(whole, keys)
    with log.open_reader() as reader:
        assert reader.first_round == restored.first_round >= 48
        assert list_answers(reader, keys) == expected
    assert list_answers(restored, keys) == expected
    for _ in range(3 * PARTITION_ROUND_COUNT):
        commit_round(log.coordinator)
        restored.append_entries(log.archive.read_entries(log.archive.head_index, 1))
    ranges = [
        a.connection.execute("SELECT * FROM sequence_ranges").fetchall() for a in (restored, log.archive)
    ]
    assert ranges[0] == ranges[1]
    for path in (log.path, log.directory / "restored.sqlite"):
        verify_archive(path)


def test_size_does_not_depend_on_the_age(log):
    row_counts = []
    for _ in range(6):
        log.commit_rounds(80)
        log.prune_archive()
        tables = [
            "entries",
            "rounds",
            "versions",
            "checkpoints",
            "decision_pages",
            "sequence_ranges",
            "pinned_versions",
        ]
        row_counts.append([count_rows(log.archive, table) for table in tables])
    assert all(later <= earlier + 4 for earlier, later in zip(row_counts[1], row_counts[-1], strict=True))
    assert row_counts[-1][1] == PARTITION_ROUND_COUNT


def test_retention_counts_days_of_rounds(log):
    log.commit_rounds(100)
    log.prune_archive(retention_days=50 * 30 / 86_400)
    assert 50 <= count_rows(log.archive, "rounds") < 50 + PARTITION_ROUND_COUNT


@pytest.mark.parametrize("round_seconds", [3, 3600])
def test_each_round_ages_by_its_own_length(log, round_seconds):
    """storage-2 (0.8.0)."""
    log.commit_rounds(100)
    log.coordinator.commit(Reconfiguration(replace(log.archive.state.config, round_seconds=round_seconds)))
    log.commit_rounds(3)
    log.prune_archive(retention_days=(2 * round_seconds + 50 * 30) / 86_400)
    assert 53 <= count_rows(log.archive, "rounds") < 53 + PARTITION_ROUND_COUNT


def test_rounds_before_the_open_slots_outlast_a_pause_with_a_rollback(log):
    """core-2 (0.8.0): the next round searches them for the recently active agents."""
    log.commit_rounds(40)
    log.coordinator.commit(create_rollback(log.archive, 3, ""))
    for _ in range(40):
        commit_round(log.coordinator, is_paused=True, holds_rows=True)
    log.prune_archive()
    assert 0 < log.archive.first_round <= log.archive.state.first_open_round - PARTITION_ROUND_COUNT


def test_decisions_that_are_not_stale_outlast_any_pause(log):
    client = log.coordinator.clients[1]
    client.submit(submission := client.create_submission())
    log.coordinator.close_round()
    for _ in range(5 * PARTITION_ROUND_COUNT):
        commit_round(log.coordinator, is_paused=True)
    log.upload_log()
    assert not log.prune_archive()
    assert client.submit(submission).code == OutcomeCode.APPLIED


def test_old_device_is_refused_and_catches_up_without_the_repository(log):
    coordinator, client = log.coordinator, log.coordinator.clients[1]
    client.submit(submission := client.create_submission())
    coordinator.close_round()
    log.commit_rounds(50)
    log.prune_archive()
    with log.open_reader(has_history=False) as reader:
        coordinator.gateways = [Gateway(reader, SERVER_PRIVATE_KEY)]
        assert client.query(submission).code == OutcomeCode.UNKNOWN
        assert client.submit(submission).code == OutcomeCode.STALE
        reply = client.request(submission=submission, has_sections=True, accepts_expired=True)[0]
        assert reply.outcomes[0].code == OutcomeCode.EXPIRED  # listed-3
        assert client.submit(client.create_submission(sequence=1)).code == OutcomeCode.CONFLICT
        assert coordinator.list_candidates() == []
        for fetch in (Fetch(1), Fetch(1, 2)):
            reply = client.request(fetch=fetch, recovers_sequence=True)[0]
            assert (reply.part.base_version, reply.part.target_version, reply.highest_sequence) == (0, 51, 1)
        assert client.submit(client.create_submission(sequence=18)).code == OutcomeCode.PENDING
        assert sample_versions(reader)[-1][1] == 51
        with pytest.raises(PrunedHistoryError, match="only in the cluster's repository"):
            reader.get_coefficients(1)
    assert not log.path.with_name("damage-report").exists()


def test_learner_needs_no_repository(log):
    optimizer_state = encode_optimizer_state(OptimizerState(9, 3, 5, 7))
    for _ in range(100):
        commit_round(log.coordinator, optimizer_state=optimizer_state)
        if log.archive.state.version % 20 == 0:
            log.upload_log()
            log.prune_archive()
    with log.open_reader(has_history=False) as reader:
        anchors = [get_anchor_version(3, v, period) for v in range(100, 400) for period in ANCHOR_PERIODS]
        assert {3, 5, 7, *(v for v in anchors if v <= 100)} <= list_referenced_versions(optimizer_state, 100)
        assert reader.first_round > 80
        for version in list_referenced_versions(optimizer_state, 100):
            reader.get_coefficients(version)


def test_fleet_that_stays_small_needs_no_repository_for_its_reference_rounds(log):
    for round_index in range(60):
        commit_round(log.coordinator, [(round_index + 1, 1)], forecast=Forecast((1,), 1, 1, 0.0, (6, 10)))
        if round_index % 10 == 9:
            log.upload_log()
            log.prune_archive()
    restored = log.restore_archive()
    restored.entries.history.source = None
    with log.open_reader(has_history=False) as reader:
        for archive in (reader, restored):
            assert archive.first_round > 40 and find_agents_in_rounds(archive, 6, 10) == {7, 8, 9, 10}
    restored.connection.execute("DELETE FROM pinned_rounds WHERE id = 7")
    with pytest.raises(DamagedArchiveError, match="table=pinned_rounds"):
        verify_archive(log.directory / "restored.sqlite")
    log.commit_rounds(10)
    log.prune_archive()
    assert count_rows(log.archive, "pinned_rounds") == 0


def test_promotion_of_a_pruned_version_stays_on_replicas_and_in_a_restore(log):
    log.commit_rounds(60)
    log.prune_archive()
    with log.open_reader() as reader:
        assert reader.first_round > 3
        log.coordinator.commit(promotion := create_promotion(reader, 3, None, ""))
    log.coordinator.commit(create_resumption(log.archive))
    log.commit_rounds(60)
    log.prune_archive()
    with log.open_reader(has_history=False) as reader:
        assert reader.first_index > next(reader.iterate_admin_entries()).index
        for archive in (reader, log.restore_archive()):
            assert archive.state.stable_policy == promotion.policy
            assert archive.get_coefficients(promotion.policy.version).digest == promotion.step.policy_digest


@pytest.mark.parametrize("fault", ["behind", "hidden", "damaged", "missing", "other_log", "lost_writes"])
def test_nothing_is_pruned_unless_it_is_read_back(log, monkeypatch, fault):
    if fault == "other_log":
        other = Archive(IN_MEMORY)
        other.append_entries(log.archive.read_entries(1, 99))
        for _ in range(60):
            other.append_entries([create_entry(other.state, Revocation([]), 0.0)])
        log.archive, archive = other, log.archive
        log.upload_log()
        log.archive = archive
    for _ in range(40):
        commit_round(log.coordinator)
        if fault not in ("behind", "other_log"):
            log.upload_log()
    entries, path = log.archive.read_entries(1, 99), log.list_objects("log")[:12][-1]
    if fault in ("damaged", "missing"):
        flip_last_bit(path) if fault == "damaged" else path.unlink()
    if fault == "lost_writes":
        monkeypatch.setattr(log.repository.store, "create_object", lambda *_: True)
    with (
        log.hide_repository() if fault == "hidden" else contextlib.nullcontext(),
        pytest.raises((PrunedHistoryError, RepositoryError)),
    ):
        log.prune_archive()
    assert not pruning.delete_pruned_rows(log.archive)
    assert log.archive.read_entries(1, 99) == entries


def test_failure_of_any_call_of_the_store_prunes_nothing(log, monkeypatch):
    log.commit_rounds(20)
    store, remaining_count = log.repository.store, 0

    def add_failure(method):
        def call_method(*arguments):
            nonlocal remaining_count
            result, remaining_count = method(*arguments), remaining_count - 1
            if remaining_count < 0:
                raise RepositoryError("failed")
            return result

        return call_method

    for name in ("create_object", "read_object", "sync_object"):
        monkeypatch.setattr(store, name, add_failure(getattr(store, name)))
    for call_count in range(200):
        assert log.archive.first_index == 1
        remaining_count = call_count
        with contextlib.suppress(PrunedHistoryError, RepositoryError):
            log.prune_archive()
            break
    remaining_count = 10**6
    assert call_count > 10 and log.restore_archive().first_index == log.archive.first_index > 1


def test_damaged_history_is_named_and_affects_only_its_partition(log):
    for _ in range(10):
        log.commit_rounds(4)
    log.prune_archive()
    flip_last_bit(path := log.list_objects("log")[5])
    with log.open_reader() as reader:
        with pytest.raises(PrunedHistoryError, match=f"{path.name} .* is damaged"):
            reader.get_coefficients(12)
        assert [reader.has_version(version) for version in (3, 27)] == [True, True]
    assert log.restore_archive().state == log.archive.state


@pytest.mark.parametrize("prefix", ["snapshots", "parts"])
def test_restore_replaces_a_damaged_snapshot_with_the_log(log, prefix):
    log.commit_rounds(30)
    log.prune_archive()
    assert verify_snapshots(log.repository) == 1
    for path in log.list_objects(prefix):
        flip_last_bit(path)
    with pytest.raises(DamagedRepositoryError, match=prefix):
        verify_snapshots(log.repository)
    restored = log.restore_archive()
    assert (restored.first_index, restored.state) == (1, log.archive.state)
    log.commit_rounds(8)
    log.prune_archive()
    assert log.restore_archive("later.sqlite").first_index == log.archive.first_index


def test_new_repository_starts_at_the_snapshot_if_the_old_one_is_lost(log):
    log.commit_rounds(30)
    log.prune_archive()
    shutil.rmtree(log.repository.url)
    log.change_repository()
    log.commit_rounds(30)
    assert log.prune_archive()
    restored = log.restore_archive()
    assert restored.state == log.archive.state
    assert restored.find_decided_keys([(1, 1), (1, 61)]) == {(1, 1)}
    assert restored.get_coefficients(20).digest == restored.entries.find_version_entry(20).step.policy_digest
    with pytest.raises(PrunedHistoryError, match="repository-1 is unreachable"):
        restored.get_coefficients(2)


def test_history_is_copied_so_that_earlier_repositories_can_be_deleted(log):
    urls = []
    for _ in range(2):
        log.commit_rounds(30)
        log.prune_archive()
        urls.append(log.repository.url)
        log.change_repository()
    with log.open_reader() as reader:
        expected = list_answers(reader, [])
    with log.open_reader() as reader:
        arguments = reader, reader.entries.history.source, SnapshotWriter(log.repository)
        shutil.move(urls[0], log.directory / "hidden")
        with pytest.raises(PrunedHistoryError):
            copy_skipped_history(*arguments)
        assert find_incomplete_skip(log.repository) == reader.first_index - 1
        shutil.move(log.directory / "hidden", urls[0])
        copy_skipped_history(*arguments)
    assert (find_incomplete_skip(log.repository), verify_snapshots(log.repository)) == (0, 1)
    for url in urls:
        shutil.rmtree(url)
    assert list_answers(log.restore_archive(), []) == expected


def test_restore_keeps_at_most_once_if_the_snapshot_is_ahead_of_the_log(log):
    log.commit_rounds(17)
    for _ in range(20):
        commit_round(log.coordinator)
    log.prune_archive(retention_days=24 * 30 / 86_400)
    log.coordinator.archive = restored = log.restore_archive()
    log.coordinator.gateways = []
    for keys in [[(2, 7)]] + [[]] * 24:
        commit_round(log.coordinator, keys)
    keys = [(1, 1), (1, 17), (2, 7)]
    assert restored.first_round == 8 and restored.find_decided_keys(keys) == set(keys)


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM snapshot",
        "UPDATE snapshot SET id = id + 1",
        "DELETE FROM pinned_versions",
        "DELETE FROM partitions WHERE id = 0",
        "DELETE FROM entries WHERE entry_index = 2",
        "UPDATE entries SET data = (SELECT data FROM entries WHERE entry_index = 3) WHERE entry_index = 2",
        "DELETE FROM checkpoints WHERE version <= 32",
        "DELETE FROM sequence_ranges",
    ],
)
def test_damage_of_a_pruned_archive_is_detected(log, statement):
    log.commit_rounds(45)
    log.prune_archive()
    with contextlib.closing(sqlite3.connect(log.path)) as connection, connection:
        assert connection.execute(statement).rowcount
    with pytest.raises(DamagedArchiveError):
        verify_archive(log.path)


def test_damaged_index_of_rounds_deletes_no_other_entry(log):
    log.commit_rounds(30)
    log.prune_archive(deletes_rows=False)
    log.archive.connection.execute("UPDATE rounds SET entry_index = 2 WHERE round_index = 0")
    with pytest.raises(DamagedArchiveError):
        log.prune_archive()
    assert not isinstance(log.archive.entries.read_entry(2).body, Round)


def test_page_of_entries_needs_at_most_one_download(log):
    log.commit_rounds(5 * PARTITION_ROUND_COUNT)
    expected_entries, pages = log.archive.read_entries(1, 999), []
    log.prune_archive()
    with log.open_reader() as reader:
        while (first_index := sum(map(len, pages)) + 1) <= len(expected_entries):
            pages.append(answer_log_query(reader, api.ReadEntries(first_index, 999)))
        end_indexes = list(itertools.accumulate(map(len, pages)))[:-1]
        assert len(end_indexes) >= 2 and end_indexes[-1] == reader.first_index - 1
        assert end_indexes == [reader.partitions.get_partition(i).head_index for i in range(len(end_indexes))]
    assert [entry for page in pages for entry in page] == expected_entries

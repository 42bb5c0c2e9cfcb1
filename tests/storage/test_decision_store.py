"""A decided key is never reported as undecided, and every process agrees on the keys that may be decided."""

import contextlib
import itertools
import random

import pytest

from fleetgrad.coordinator.entries import ChainError, OperatorPause
from fleetgrad.coordinator.manifest import EXPIRED_DECISION
from fleetgrad.coordinator.sequences import find_recovery_sequence
from fleetgrad.protocol.messages import MAX_SEQUENCE, OutcomeCode
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage import decision_store
from fleetgrad.storage.archive import Archive
from tests.coordinator.harness import Coordinator
from tests.storage.logs import PARTITION_ROUND_COUNT, commit_round, compute_digest, create_coordinator

pytestmark = pytest.mark.usefixtures("short_partitions")

AGENT_INDEXES = [1, 2, 3, 1023, 1024, 5000, 70_000]


def draw_key(rng, round_index):
    sequence = rng.choice([round_index + rng.randrange(20), rng.randrange(60), rng.randint(1, MAX_SEQUENCE)])
    return rng.choice(AGENT_INDEXES), sequence


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("create", [create_coordinator, Coordinator], ids=["format_2", "format_1"])
def test_lookups_agree_with_the_log_in_every_process(tmp_path, seed, create):
    rng, path = random.Random(seed), tmp_path / "archive.sqlite"
    coordinator, decided_keys, closed_keys = create(path=path), set(), set()
    writer, reader = coordinator.archive, Archive(path, read_only=True)
    writer.connection.execute("PRAGMA synchronous = OFF")
    for round_index in range(60):
        keys = list({draw_key(rng, round_index) for _ in range(rng.choice([0, 5, 5, 150]))})
        new_keys = set(keys) - writer.find_decided_keys(keys)
        assert not new_keys & closed_keys
        closed_keys.update(keys)
        decided_keys |= new_keys
        commit_round(coordinator, new_keys, is_paused=rng.random() < 0.2)
        if rng.random() < 0.1:
            coordinator.commit(OperatorPause(""))
        if rng.random() < 0.7:
            continue  # the reader falls behind
        if rng.random() < 0.3:
            reader.close()
            reader = Archive(path, read_only=True)
        reader.refresh_state()
        keys = rng.sample(sorted(closed_keys), min(len(closed_keys), 20)) + [
            draw_key(rng, 0) for _ in range(20)
        ]
        decisions = {key: reader.find_decision(*key) for key in keys}
        assert (
            set(filter(decisions.get, keys))
            == reader.find_decided_keys(keys)
            == writer.find_decided_keys(keys)
        )
        for key, decision in decisions.items():
            if key in decided_keys:
                assert decision.digest == compute_digest(key)
            else:
                assert decision is None or (decision is EXPIRED_DECISION and create is create_coordinator)
        agent_index = rng.choice(AGENT_INDEXES)
        sequence = find_recovery_sequence(reader.iterate_used_ranges(agent_index))
        assert not reader.find_decided_keys(
            [(agent_index, sequence + step) for step in range(1, 2**20, 2**15)]
        )
        sequences = [record.sequence for _, record in reader.decisions.list_records(agent_index, 10**6)]
        assert sequences == sorted((s for index, s in decided_keys if index == agent_index), reverse=True)
    assert writer.partitions.read_summary().partition_count >= 60 // PARTITION_ROUND_COUNT
    verify_archive(path)


@pytest.mark.parametrize("round_count", [0, PARTITION_ROUND_COUNT, 4 * PARTITION_ROUND_COUNT])
def test_second_decision_is_rejected_at_any_age(round_count):
    coordinator = create_coordinator()
    for keys in [[(1, 5)], *[[(1, 6 + index)] for index in range(round_count)]]:
        commit_round(coordinator, keys)
    with pytest.raises(ChainError, match="second time"):
        commit_round(coordinator, [(1, 5)])
    commit_round(coordinator, [(1, 100)])
    assert coordinator.archive.find_decided_keys([(1, 5), (1, 99), (1, 100)]) == {(1, 5), (1, 100)}


def test_skipped_number_stays_free_for_half_a_partition_and_then_conflicts():
    coordinator = create_coordinator()
    client = coordinator.clients[0]
    for keys in [[]] * (PARTITION_ROUND_COUNT - 1) + [[(1, 1), (1, 9)]] + [[]] * (PARTITION_ROUND_COUNT // 2):
        commit_round(coordinator, keys)
    submission = client.create_submission(sequence=5)
    assert client.submit(submission).code == OutcomeCode.PENDING
    commit_round(coordinator)
    assert not coordinator.close_round().row_count
    assert client.submit(submission).code == OutcomeCode.CONFLICT
    assert coordinator.list_candidates() == []
    assert client.request(recovers_sequence=True)[0].highest_sequence == 9


@pytest.mark.parametrize("is_paused", [False, True])
def test_limited_search_refuses_only_stale_retries(monkeypatch, is_paused):
    """A `CONFLICT` would let the device send an applied gradient again under a new number."""
    monkeypatch.setattr(decision_store, "_MAX_SEARCHED_PARTITION_COUNT", 2)
    coordinator = create_coordinator()
    client = coordinator.clients[0]
    client.submit(submission := client.create_submission())
    coordinator.close_round()
    for _ in range(4 * PARTITION_ROUND_COUNT):
        commit_round(coordinator, is_paused=is_paused)
    assert client.submit(submission).code == (OutcomeCode.APPLIED if is_paused else OutcomeCode.STALE)
    assert client.query(submission).code == (OutcomeCode.APPLIED if is_paused else OutcomeCode.UNKNOWN)
    assert coordinator.list_candidates() == []


def test_search_of_old_partitions_waits_in_the_fair_queue():
    coordinator = create_coordinator()
    client, gateway = coordinator.clients[0], coordinator.gateways[0]
    for sequence in range(1, PARTITION_ROUND_COUNT + 2):
        commit_round(coordinator, [(1, sequence)])
    for sequence in (1, PARTITION_ROUND_COUNT + 1, 100):
        datagram = client.seal(client.encode(submission=client.create_submission(sequence=sequence)))
        gateway.receive_datagram(datagram, "host", list, coordinator.now, has_connection=True)
    assert gateway.has_cached_answers(gateway.take_unconfirmed()).tolist() == [False, True, True]


def test_misuse_that_spreads_numbers_leaves_a_free_run(tmp_path):
    coordinator, rng = create_coordinator(tmp_path / "archive.sqlite"), random.Random(0)
    for _ in range(6):
        keys = list({(1, rng.randint(1, MAX_SEQUENCE)) for _ in range(1000)})
        commit_round(coordinator, set(keys) - coordinator.archive.find_decided_keys(keys))
    with contextlib.closing(Archive(tmp_path / "archive.sqlite", read_only=True)) as reader:
        sequence = find_recovery_sequence(reader.iterate_used_ranges(1))
        assert not reader.find_decided_keys([(1, sequence + step) for step in range(1, 2**20, 2**12)])


@pytest.mark.parametrize("failed_call_index", range(2 * PARTITION_ROUND_COUNT))
@pytest.mark.parametrize(
    ("owner", "name"), [(decision_store, "merge_tables"), (decision_store._HighestSequences, "add_keys")]
)
def test_reader_loses_no_key_after_a_failed_allocation(tmp_path, monkeypatch, owner, name, failed_call_index):
    """halfway-2."""
    path, function, call_indexes = tmp_path / "archive.sqlite", getattr(owner, name), itertools.count()
    coordinator, keys, failure_count = create_coordinator(path=path), [], 0
    coordinator.archive.connection.execute("PRAGMA synchronous = OFF")
    reader = Archive(path, read_only=True)

    def call_or_fail(*arguments):
        if next(call_indexes) == failed_call_index:
            raise MemoryError
        return function(*arguments)

    for round_index in range(3 * PARTITION_ROUND_COUNT):
        keys.append((round_index + 1, 7))
        commit_round(coordinator, keys[-1:])
        reader.refresh_state()
        with monkeypatch.context() as patches:
            patches.setattr(owner, name, call_or_fail)
            try:
                reader.find_decided_keys(keys)
            except MemoryError:
                failure_count += 1
        assert reader.find_decided_keys(keys) == set(keys)
    assert failure_count == 1

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from fleetgrad.config.scenario import create_scenario
from fleetgrad.coordinator import early_rows, rounds
from fleetgrad.coordinator.classification import SubmissionClassifier
from fleetgrad.coordinator.diagnosis import decode_diagnosis
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import compute_round, prepare_early_rows, select_candidates
from fleetgrad.coordinator.row_statistics import STATISTIC_NAMES
from fleetgrad.learning.factory import create_learner
from fleetgrad.policy.quantizer import decode_gradients, encode_gradient
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.storage.archive import Archive
from tests.coordinator.harness import IN_MEMORY, Coordinator

ROW_COUNT = 1200


@pytest.fixture(scope="module")
def open_round():
    """Return the arguments of `compute_round`. The candidates are in a random order."""
    trainer = Trainer(create_scenario({"policy.hidden_sizes": [4], "policy.initial_schedule": "none"}))
    spec, rng, archive = trainer.basis.spec, np.random.default_rng(0), Archive(IN_MEMORY)
    archive.append_entries([create_genesis_entry(trainer.scenario.job)])
    gradients = rng.standard_normal((ROW_COUNT, spec.block_size)) * rng.lognormal(size=(ROW_COUNT, 1))
    candidates = [
        Candidate(index + 1, 1, 0, rng.bytes(8), encode_gradient(spec, gradients[index], rng))
        for index in rng.permutation(ROW_COUNT).tolist()
    ]
    return archive, create_learner(trainer.scenario.learning, trainer.basis, trainer.task, 0), candidates


def test_only_late_rows_are_decoded_after_the_close_and_the_step_is_the_same(open_round, monkeypatch):
    archive, learner, candidates = open_round
    expected = compute_round(archive, learner, candidates[50:])
    prepared = prepare_early_rows(archive, learner, candidates[:-70])
    monkeypatch.delattr(rounds, "decode_gradients")
    monkeypatch.setattr(early_rows, "decode_gradients", decoder := Mock(wraps=decode_gradients))
    result = compute_round(archive, learner, candidates[50:], prepared)
    assert [len(call.args[1]) for call in decoder.mock_calls] == [70]
    assert result.body.step and replace(result.body, diagnosis=b"") == replace(expected.body, diagnosis=b"")
    np.testing.assert_equal(result.step_result.rows, expected.step_result.rows)
    columns = list(map(STATISTIC_NAMES.index, ("norm", "simulator_overlap")))  # the others depend on a sample
    np.testing.assert_equal(
        *(
            decode_diagnosis(item.body.diagnosis).decode_statistics()[:, columns]
            for item in (result, expected)
        )
    )


@pytest.mark.parametrize("early_count", [ROW_COUNT, ROW_COUNT // 3])
def test_round_is_identical_if_no_row_or_most_rows_are_late(open_round, early_count):
    archive, learner, candidates = open_round
    prepared = prepare_early_rows(archive, learner, candidates[:early_count])
    assert compute_round(*open_round, prepared).body == compute_round(*open_round).body


def test_early_rows_are_not_used_after_another_entry(open_round):
    archive, _, candidates = open_round
    prepared = prepare_early_rows(*open_round)
    assert prepared.merge_rows(archive.head_index, candidates) is not None
    assert prepared.merge_rows(archive.head_index + 1, candidates) is None


@pytest.mark.parametrize("seed", range(8))
def test_step_depends_neither_on_the_order_of_arrival_nor_on_rows_that_do_not_count(open_round, seed):
    """The early pull also has rows that are lost, superseded by an older one, stale or of a replaced key."""
    archive, learner, candidates = open_round
    rng, final_rows = np.random.default_rng(seed), candidates[40:]
    expected = compute_round(archive, learner, final_rows).body
    other_gradient = candidates[0].gradient
    extra_rows = [replace(row, sequence=2, gradient=other_gradient) for row in final_rows[:30]]
    extra_rows += [replace(row, public_key=bytes(32), gradient=other_gradient) for row in final_rows[30:60]]
    extra_rows += [replace(row, base_version=1) for row in candidates[:20]]
    arrivals = [[*final_rows, *extra_rows][index] for index in rng.permutation(len(final_rows) + 80)]
    late_count = [0, 1, 7, 175, 176, 177, 353, 500][seed]  # a tile of the whitening has 176 rows
    prepared = prepare_early_rows(archive, learner, [*candidates[20:40], *arrivals[late_count:]])
    assert prepared.merge_rows(archive.head_index, final_rows) is not None
    body = compute_round(archive, learner, arrivals, prepared).body
    assert body.step and replace(body, diagnosis=b"") == replace(expected, diagnosis=b"")


def test_classes_of_an_early_pull_end_with_the_next_entry():
    coordinator, classifier = Coordinator(), SubmissionClassifier()
    for client in coordinator.clients:
        client.submit(client.create_submission())
    candidates = coordinator.list_candidates()

    def list_agent_indexes():
        return [
            row.agent_index
            for row in select_candidates(coordinator.archive, candidates, None, classifier).rows
        ]

    assert list_agent_indexes() == [1, 2, 3, 4, 5]
    coordinator.commit(Revocation([2]))
    assert list_agent_indexes() == [1, 3, 4, 5]
    coordinator.close_round()
    assert list_agent_indexes() == []

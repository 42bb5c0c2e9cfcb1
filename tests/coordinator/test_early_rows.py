from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from fleetgrad.config.scenario import create_scenario
from fleetgrad.coordinator import early_rows, rounds
from fleetgrad.coordinator.diagnosis import decode_diagnosis
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import compute_round, prepare_early_rows
from fleetgrad.coordinator.row_statistics import STATISTIC_NAMES
from fleetgrad.learning.factory import create_learner
from fleetgrad.policy.quantizer import decode_gradients, encode_gradient
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.storage.archive import Archive
from tests.coordinator.harness import IN_MEMORY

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

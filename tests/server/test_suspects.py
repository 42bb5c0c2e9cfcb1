"""The rule and score of each refusal, the ranking of devices, and the quarantine."""

import os
import zlib
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fleetgrad.coordinator.diagnosis import decode_diagnosis
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.coordinator.row_statistics import RowComparison, standardize_statistics
from fleetgrad.policy.quantizer import encode_gradient
from fleetgrad.protocol.messages import Fetch, OutcomeCode, Submission
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.server.admin.monitoring.round_statistics import RoundStatistics
from fleetgrad.server.admin.queries.device_queries import list_outcomes
from fleetgrad.server.admin.queries.log_queries import answer_log_query
from fleetgrad.server.admin.queries.selection import select_devices
from fleetgrad.server.admin.queries.suspect_scores import SUSPECT_SCORE, score_devices
from fleetgrad.server.admin.queries.suspects import list_suspects
from fleetgrad.server.devices.queries import ReportedFault
from fleetgrad.storage.archive import Archive
from tests.coordinator.harness import OUTLIER_VALUE, SPEC, Coordinator, ThresholdLearner


class ScoringLearner(ThresholdLearner):
    def compute_step(self, context, batch):
        scores = np.abs(batch.gradients).max(axis=1) / (OUTLIER_VALUE / 2)
        return replace(super().compute_step(context, batch), rule="threshold", scores=scores)


class SimulatingLearner(ThresholdLearner):
    simulator_rows = None

    def compute_step(self, context, batch):
        return replace(super().compute_step(context, batch), simulator_rows=self.simulator_rows)


def commit_request(coordinator, request_type, *arguments):
    request = request_type(api.WriteId(os.urandom(16), coordinator.state.head_index), *arguments)
    coordinator.archive.append_entries([plan_write(coordinator.archive, request).entry])
    return request


def get_last_outcome(coordinator, name):
    [record] = list_outcomes(coordinator.archive, name, 1)
    return record.outcome, record.rule, record.score


def submit_rows(coordinator, rows, rng):
    state = coordinator.state
    for client, row in zip(coordinator.clients, rows, strict=False):
        gradients = {state.active_block: encode_gradient(SPEC, row, rng)}
        client.submit(Submission(state.round_index + 1, state.version, gradients))


def test_each_refusal_has_its_rule_and_score():
    coordinator = Coordinator(agent_count=12, max_adversary_fraction=0)
    coordinator.learner = ScoringLearner()
    coordinator.commit_versions(6)
    commit_request(coordinator, api.SetQuarantine, ["device-1"], False, "")
    options = {3: {"value": OUTLIER_VALUE}, 0: {"base_version": 0}}
    for index, client in enumerate(coordinator.clients):
        client.submit(client.create_submission(**options.get(index, {})))
    coordinator.close_round()
    expected = [
        ("stale", "version_lag", 2.0),
        ("filtered", "quarantine", None),
        ("applied", None, None),
        ("filtered", "threshold", pytest.approx(2.0, rel=0.2)),
    ]
    assert [get_last_outcome(coordinator, f"device-{index}") for index in range(4)] == expected
    submissions = answer_log_query(coordinator.archive, api.GetVersion(None)).submissions
    assert [(record.outcome, record.rule, record.score) for record in submissions[:4]] == expected


def test_round_of_an_earlier_release_has_no_rule_and_ranks_nobody():
    coordinator = Coordinator(agent_count=3, max_adversary_fraction=0)
    assert list_suspects(coordinator.archive, api.ListSuspects(5), {}).silent_count == 3
    for client, value in zip(coordinator.clients, (OUTLIER_VALUE, 1.0), strict=False):
        client.submit(client.create_submission(value))
    body = compute_round(coordinator.archive, coordinator.learner, coordinator.list_candidates()).body
    coordinator.commit(msgspec.structs.replace(body, diagnosis=b""))
    assert get_last_outcome(coordinator, "device-0") == ("filtered", None, None)
    suspects = list_suspects(coordinator.archive, api.ListSuspects(5), {})
    assert (suspects.agents, [device.name for device in suspects.silent]) == ([], ["device-2"])


def test_suspects_are_the_faulty_devices_with_the_right_evidence():
    coordinator, rng = Coordinator(agent_count=50), np.random.default_rng(0)
    honest_scales = rng.uniform(0.7, 1.4, (49, 1))
    for round_index in range(20):
        mean = 0.4 * rng.normal(size=SPEC.block_size)
        rows = (
            honest_scales * rng.lognormal(0, 0.5, (49, 1)) * (mean + rng.normal(size=(49, SPEC.block_size)))
        )
        rows[0] *= -1
        rows[1] *= 20
        rows[2] = rows[3]
        rows[4] = 0
        submit_rows(coordinator, rows[: 49 if round_index < 5 else 48], rng)
        assert coordinator.close_round().step is not None
    commit_request(coordinator, api.RevokeDevices, ["device-4"], "")
    for _ in range(30):
        coordinator.close_round()
    suspects = list_suspects(
        coordinator.archive, api.ListSuspects(5), {50: ReportedFault("invalid_sensor", 0)}
    )
    evidence = {agent.name: agent.evidence for agent in suspects.agents}
    for index, expected_text in {
        0: "oppose",
        1: "larger",
        2: "like another",
        3: "like another",
        49: "reports invalid_sensor",
    }.items():
        assert expected_text in evidence[f"device-{index}"]
    assert (suspects.suspect_count, suspects.sensor_fault_count) == (5, 1)
    assert [(d.name, d.last_submission_time) for d in suspects.silent] == [
        ("device-48", "1970-01-01T00:02:30Z"),
        ("device-49", None),
    ]
    commit_request(coordinator, api.SetQuarantine, ["device-0", "device-1"], False, "")
    suspects = list_suspects(coordinator.archive, api.ListSuspects(2), {})
    assert (suspects.suspect_count, {a.name for a in suspects.agents}) == (2, {"device-2", "device-3"})


def train_with_simulator(alter_rows):
    """`alter_rows(rows, harm, rng)` changes 100 honest rows. A tenth of the simulator opposes `harm`."""
    coordinator, rng = Coordinator(agent_count=100), np.random.default_rng(0)
    coordinator.learner = SimulatingLearner()
    for _ in range(12):
        directions = np.linalg.qr(rng.normal(size=(SPEC.block_size, 8)))[0].T
        rows = 1.5 * directions[0] + rng.normal(size=(200, 8)) @ directions
        rows[-10:] -= 6 * directions[1]
        coordinator.learner.simulator_rows = rows[100:]
        alter_rows(rows[:100], directions[1], rng)
        submit_rows(coordinator, rows, rng)
        coordinator.close_round()
    return coordinator


def get_evidence(coordinator, faults=None):
    agents = list_suspects(coordinator.archive, api.ListSuspects(100), faults or {}).agents
    return {int(a.name.removeprefix("device-")): a.evidence for a in agents if a.is_suspect}


def test_attackers_are_suspects_and_their_victims_are_not():
    def attack_minority(rows, harm, rng):
        rows[:10] += 12 * harm
        rows[-5:] -= 12 * harm

    coordinator = train_with_simulator(attack_minority)
    assert get_evidence(coordinator, {100: ReportedFault("underperforming", 0)}).keys() == set(range(10))


@pytest.mark.parametrize(
    ("negated_count", "expected_count"), [(0, 0), (20, 20), (50, 50), (70, 70), (100, 0)]
)
def test_negated_rewards_are_suspect_unless_the_whole_fleet_opposes_the_simulator(
    negated_count, expected_count
):
    def negate_rows(rows, harm, rng):
        rows[:negated_count] *= -1

    evidence = get_evidence(train_with_simulator(negate_rows))
    assert evidence.keys() <= set(range(expected_count))
    assert len(evidence) >= 0.9 * expected_count
    assert all("oppose the simulator's" in text for text in evidence.values())


def test_outlier_that_fits_the_simulator_is_ranked_first_but_is_no_suspect():
    agent_indexes = np.repeat(np.arange(200), 30)
    statistics = np.random.default_rng(0).normal(size=(len(agent_indexes), 7))
    statistics[agent_indexes < 3] = [1.5, -2.5, 0, 0, 0, 0, -0.5]
    statistics[:90, 5] = np.repeat([-1.0, 0.0, 2.5], 30)
    _, scores, _ = score_devices(agent_indexes, 0 * agent_indexes, statistics, np.empty(0, int))
    assert scores[0] >= SUSPECT_SCORE > scores[1] > scores[3:].max()
    assert scores[2] < np.median(scores)


@pytest.mark.parametrize(
    "honest_means",
    [
        pytest.param([1.5, -2.0, -0.3, -2.0, 1.0, -0.5, 0], id="victim"),
        pytest.param([0.3, 2.3, 0.1, 0.4, 1.0, -0.5, 0], id="parallel_to_the_attack"),
        pytest.param([0.3, 2.3, 1.8, 1.0, 2.3, 0.3, 0], id="imitated_by_the_attack"),
    ],
)
def test_coalition_makes_no_honest_device_a_suspect(honest_means):
    agent_indexes = np.repeat(np.arange(500), 30)
    statistics = np.random.default_rng(0).normal(size=(len(agent_indexes), 7))
    statistics[agent_indexes < 75] += [0.5, 2.4, 1.8, 1.0, 2.3, -1.0, 0]
    statistics[(agent_indexes >= 75) & (agent_indexes < 90)] += honest_means
    statistics[agent_indexes >= 90, 5] += 0.3
    devices, scores, _ = score_devices(agent_indexes, 0 * agent_indexes, statistics, np.empty(0, int))
    assert devices[scores >= SUSPECT_SCORE].tolist() == list(range(75))


def test_other_rows_cannot_change_the_simulator_statistics_of_a_row():
    rows, simulator_rows = np.random.default_rng(0).standard_normal((2, 50, 30), np.float32)
    expected = RowComparison(rows, simulator_rows).measure_own_rows()[0, 5:]
    rows[-10:] = -rows[0]
    assert RowComparison(rows, simulator_rows).measure_own_rows()[0, 5:] == pytest.approx(expected)


def test_zero_gradients_of_idle_equipment_make_no_suspect():
    def set_zero_rows(rows, harm, rng):
        rows[:5] = 0

    assert get_evidence(train_with_simulator(set_zero_rows)) == {}


def test_quarantined_devices_do_not_hide_others_with_the_same_fault():
    def replace_with_noise(rows, harm, rng):
        rows[:70] = 0.3 * rng.normal(size=rows[:70].shape)

    coordinator = train_with_simulator(replace_with_noise)
    assert get_evidence(coordinator).keys() <= set(range(70))
    commit_request(coordinator, api.SetQuarantine, [f"device-{index}" for index in range(3, 70)], False, "")
    suspects = list_suspects(coordinator.archive, api.ListSuspects(3), {})
    assert suspects.suspect_count == 3
    assert {agent.name for agent in suspects.agents} == {"device-0", "device-1", "device-2"}
    assert "resemble none of the simulator's" in suspects.agents[0].evidence


def test_diagnosis_is_readable_across_release_0_5_0():
    old_type = msgspec.defstruct("Old", ["rules", "rule_indexes", "scores", "statistics"], array_like=True)
    data = train_with_simulator(lambda *_: None).archive.entries.read_round_entry(0).body.diagnosis
    old_data = zlib.compress(
        msgspec.msgpack.encode(msgspec.msgpack.decode(zlib.decompress(data), type=old_type))
    )
    statistics = decode_diagnosis(data).decode_statistics()
    assert statistics.shape == (100, 7)
    np.testing.assert_array_equal(decode_diagnosis(old_data).decode_statistics(), statistics[:, :5])


def test_device_of_a_mostly_offline_fleet_is_silent_only_after_a_lease():
    coordinator, rng = (
        Coordinator(agent_count=10, min_active_agents=3, max_adversary_fraction=0),
        np.random.default_rng(0),
    )
    for _ in range(4):
        submit_rows(coordinator, rng.normal(size=(3, SPEC.block_size)), rng)
        coordinator.close_round()
    suspects = list_suspects(coordinator.archive, api.ListSuspects(5), {}, expired_indexes=[9])
    assert [device.name for device in suspects.silent] == ["device-8"]


def test_device_of_a_mostly_offline_fleet_is_silent_if_it_stops_submitting_or_only_fetches():
    coordinator = Coordinator(agent_count=12, min_active_agents=3, max_adversary_fraction=0)
    rng = np.random.default_rng(0)
    for row_count in (4, 3, 3, 3):
        submit_rows(coordinator, rng.normal(size=(row_count, SPEC.block_size)), rng)
        coordinator.close_round()
    suspects = list_suspects(coordinator.archive, api.ListSuspects(5), {})
    assert [device.name for device in suspects.silent] == ["device-3"]
    suspects = list_suspects(coordinator.archive, api.ListSuspects(5), {}, online_indexes=[1, 7])
    assert [device.name for device in suspects.silent] == ["device-3", "device-6"]


def test_online_device_of_a_sampled_fleet_is_not_silent():
    coordinator = Coordinator(agent_count=12, log_format=2, min_active_agents=10_000)
    assert coordinator.close_round().sampling_rate < 1
    suspects = list_suspects(coordinator.archive, api.ListSuspects(5), {}, [9], online_indexes=[1, 7, 99])
    assert [device.name for device in suspects.silent] == ["device-8"]


def test_underperformance_is_no_sensor_fault():
    faults = {1: ReportedFault("underperforming", 0), 2: ReportedFault("invalid_sensor", 0)}
    suspects = list_suspects(Coordinator().archive, api.ListSuspects(5), faults)
    assert (suspects.sensor_fault_count, [f.name for f in suspects.sensor_faults]) == (1, ["device-1"])
    assert (suspects.underperforming_count, [f.name for f in suspects.underperforming]) == (1, ["device-0"])


@pytest.mark.parametrize("scales", [[1], [0, 0, 0], [1, 1, 1], [1, 3e38, 1e-40, 0], [1] * 300])
def test_statistics_are_finite_for_degenerate_rows(scales):
    rows = np.outer(scales, np.ones(8)).astype(np.float32)
    for simulator_rows in (None, np.zeros((2, 8), np.float32), np.eye(8, dtype=np.float32)):
        assert np.isfinite(
            standardize_statistics(RowComparison(rows, simulator_rows).measure_own_rows())
        ).all()


def test_quarantine_refuses_pending_submissions_until_its_release(tmp_path):
    coordinator = Coordinator(agent_count=3, path=tmp_path / "archive.sqlite", max_adversary_fraction=0)
    client = coordinator.clients[0]
    client.submit(submission := client.create_submission())
    request = commit_request(coordinator, api.SetQuarantine, ["device-0", "device-1"], False, "odd")
    coordinator.commit_versions(1)
    assert coordinator.learner.last_batch.agent_indexes.tolist() == [3]
    assert client.query(submission).code == OutcomeCode.FILTERED
    assert client.request(fetch=Fetch(0))[0].part.target_version == 1

    commit_request(coordinator, api.SetQuarantine, ["device-0"], True, "repaired")
    assert plan_write(coordinator.archive, request).entry is None  # a late attempt
    client.submit(submission := client.create_submission())
    coordinator.close_round()
    assert client.query(submission).code == OutcomeCode.APPLIED
    rounds = RoundStatistics().update_snapshot(coordinator.archive).rounds
    assert rounds[0].outcome_counts.keys() == {"applied", "quarantined"}
    agents = list_suspects(coordinator.archive, api.ListSuspects(3), {}).agents
    assert [(a.submission_count, a.refused_count) for a in agents if a.name == "device-0"] == [(1, 0)]
    reopened = Archive(tmp_path / "archive.sqlite", read_only=True)
    [device] = select_devices(reopened, api.SelectDevices({}, False, 0, 10, quarantined_only=True)).devices
    assert (device.name, device.is_quarantined) == ("device-1", True)
    audit = answer_log_query(reopened, api.ListAdminEntries(None, 2))
    assert [(e.action, e.details) for e in audit] == [
        ("release", "device-0; repaired"),
        ("quarantine", "device-0, device-1; odd"),
    ]


def test_slow_links_make_no_suspect_and_a_claimed_lag_hides_none():
    agent_indexes = np.repeat(np.arange(1000), 30)
    statistics = np.random.default_rng(0).normal(size=(len(agent_indexes), 4))
    is_late, is_hostile = agent_indexes < 200, agent_indexes < 100
    statistics[:, 1] -= 0.7 * is_late + 1.5 * is_hostile
    devices, scores, _ = score_devices(agent_indexes, 40 * is_late, statistics, np.empty(0, int))
    assert devices[scores >= SUSPECT_SCORE].tolist() == list(range(100))

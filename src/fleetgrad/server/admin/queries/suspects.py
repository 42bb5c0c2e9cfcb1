"""Ranking devices by their recent history. The result only advises: no step depends on it."""

import math
from collections.abc import Mapping, Sequence
from itertools import islice

import msgspec
import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.coordinator.diagnosis import QUARANTINE_RULE, decode_diagnosis
from fleetgrad.coordinator.entries import Round
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.coordinator.row_statistics import FLEET_STATISTIC_COUNT, STATISTIC_NAMES
from fleetgrad.protocol.messages import DeviceFault, OutcomeCode
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.queries.log_queries import format_time
from fleetgrad.server.admin.queries.suspect_scores import SUSPECT_SCORE, score_devices
from fleetgrad.server.devices.queries import ReportedFault
from fleetgrad.storage.archive import Archive

_MAX_RECORD_COUNT = 2_000_000
_MAX_ROUND_COUNT = 20_160
_MAX_LAG = 1000
_RECORD = np.dtype(
    [
        ("agent_index", "u4"),
        ("code", "u1"),
        ("was_quarantined", "?"),
        ("lag", "i2"),
        ("statistics", "f4", len(STATISTIC_NAMES)),
    ]
)
_Records = np.ndarray[tuple[int], np.dtype[np.void]]
_EVIDENCE_SCORE = 3.0
_MIN_FILTERED_COUNT = 3
_HARM_REASON = DeviceFault.UNDERPERFORMING.name.lower()
"""This report is evidence against the policy, not against the device."""
_DESCRIPTIONS = {
    "norm": ("gradients are smaller than the fleet's", "gradients are larger than the fleet's"),
    "agreement": ("gradients oppose the fleet's mean", "gradients push the fleet's mean their way"),
    "similarity": ("gradients resemble no other device's", "gradients are unusually like another device's"),
    "peer_agreement": (
        "gradients oppose those of similar devices",
        "gradients agree only with a small group",
    ),
    "overlap": (
        "gradients lie in directions that the fleet does not use",
        "gradients concentrate in the directions of other devices",
    ),
    "simulator_agreement": ("gradients oppose the simulator's", "gradients agree with the simulator's"),
    "simulator_overlap": ("gradients resemble none of the simulator's", "gradients resemble the simulator's"),
}
"""For a statistic below and above the fleet's."""


def _read_records(body: Round) -> _Records:
    table = decode_manifest_table(body.manifest)
    records = np.zeros(len(table), _RECORD)
    records["agent_index"], records["code"] = table["agent_index"], table["code"]
    records["lag"] = np.minimum(table["base_version"].max(initial=0) - table["base_version"], _MAX_LAG)
    records["statistics"] = np.nan
    if diagnosis := decode_diagnosis(body.diagnosis):
        statistics, rule_indexes = diagnosis.decode_statistics(), np.frombuffer(diagnosis.rule_indexes, "u1")
        records["statistics"][:, : statistics.shape[1]] = statistics
        records["was_quarantined"] = np.equal(diagnosis.rules, QUARANTINE_RULE)[rule_indexes]
    return records


def _read_newest_rounds(archive: Archive, hours: float) -> tuple[list[_Records], bool]:
    """Return the records of each round, newest first, and whether any round was sampled."""
    state = archive.state
    max_round_count = min(math.ceil(hours * 3600 / state.config.round_seconds), _MAX_ROUND_COUNT)
    rounds, record_count, is_sampled = [], 0, False
    for round_index in islice(reversed(range(archive.first_round, state.round_index)), max_round_count):
        body = archive.entries.read_round_entry(round_index).body
        assert isinstance(body, Round)
        rounds.append(_read_records(body))
        record_count += len(rounds[-1])
        is_sampled |= body.sampling_rate < 1
        if record_count >= _MAX_RECORD_COUNT:
            break
    return rounds, is_sampled


class _RecentTotals:
    """Totals over the newest rounds. Arrays are indexed by agent index."""

    def __init__(self, archive: Archive, hours: float, is_admitted: BoolArray) -> None:
        (rounds, self.is_sampled), size = _read_newest_rounds(archive, hours), len(is_admitted)
        self.round_count = len(rounds)
        records = np.frombuffer(b"".join(round_records.data for round_records in rounds), _RECORD)
        indexes, codes = records["agent_index"].astype(np.int64), records["code"]
        has_statistics = ~np.isnan(records["statistics"][:, 0])
        is_counted = ~records["was_quarantined"]
        self.submission_counts = np.bincount(indexes[is_counted], minlength=size)
        self.refused_counts = np.bincount(
            indexes[is_counted & (codes != OutcomeCode.APPLIED)], minlength=size
        )
        self.filtered_counts = np.bincount(
            indexes[has_statistics & (codes == OutcomeCode.FILTERED)], minlength=size
        )
        round_sizes = list(filter(None, map(len, rounds)))  # A pause must not make the devices look silent.
        recent_count = sum(round_sizes[: (len(round_sizes) + 1) // 2])
        self.is_silent: BoolArray = np.bincount(indexes[:recent_count], minlength=size) == 0
        statistics, is_scored = records["statistics"], ~np.isnan(records["statistics"][:, -1])
        if not is_scored.any():  # The learner has no simulator, or is of release 0.5.0.
            statistics, is_scored = statistics[:, :FLEET_STATISTIC_COUNT], has_statistics
        self._devices, scores, self._deviations = score_devices(
            indexes[is_scored],
            records["lag"][is_scored],
            statistics.compress(is_scored, 0),
            np.flatnonzero(~is_admitted),
        )
        self.scores: FloatArray = np.full(size, -np.inf)
        """Minus infinity for a device without statistics."""
        self.scores[self._devices] = scores

    def list_evidence(self, agent_index: int) -> list[str]:
        evidence = []
        if filtered_count := self.filtered_counts[agent_index]:
            evidence.append(f"{filtered_count} of {self.submission_counts[agent_index]} submissions filtered")
        row_index = self._devices.searchsorted(agent_index)
        if agent_index in self._devices[row_index : row_index + 1]:
            deviations = self._deviations[row_index]
            min_score = min(_EVIDENCE_SCORE, np.abs(deviations).max())
            pairs = sorted(zip(deviations.tolist(), STATISTIC_NAMES, strict=False), key=lambda p: -abs(p[0]))
            evidence += [
                f"{_DESCRIPTIONS[name][z > 0]} ({abs(z):.1f})" for z, name in pairs if abs(z) >= min_score
            ]
        return evidence


def _create_mask(size: int, agent_indexes: Sequence[int] | IntArray) -> BoolArray:
    """The device table can be ahead of the archive, so an index may exceed `size`."""
    mask, indexes = np.zeros(size, bool), np.asarray(agent_indexes, np.intp)
    mask[indexes[indexes < size]] = True
    return mask


def _select_highest(values: FloatArray | IntArray, is_eligible: BoolArray, max_count: int) -> list[int]:
    indexes = np.flatnonzero(is_eligible if max_count else [])
    if max_count < len(indexes):  # sorting millions of devices would take a second
        candidates = values[indexes]
        min_value = np.partition(candidates, -max_count)[-max_count]
        indexes = np.append(indexes[candidates > min_value], indexes[candidates == min_value][:max_count])
    return list(indexes[np.argsort(-values[indexes], kind="stable")[:max_count]].tolist())


def _find_last_submission_time(archive: Archive, agent_index: int) -> str | None:
    for entry_index, _ in archive.decisions.list_records(agent_index, 1):
        return format_time(archive.entries.read_entry(entry_index).unix_time)
    return None


def list_suspects(
    archive: Archive,
    query: api.ListSuspects,
    faults: Mapping[int, ReportedFault],
    expired_indexes: Sequence[int] | IntArray = (),
    online_indexes: Sequence[int] | IntArray = (),
) -> documents.Suspects:
    """`faults` has the devices' own reports, by agent index. `expired_indexes` have not fetched for a lease.

    A device that reports its own fault, or that is mostly filtered, has at least `SUSPECT_SCORE`.
    """
    size, quarantined = archive.agents.count_agents()[0] + 1, archive.list_quarantined()
    revoked = [index for (index,) in archive.connection.execute("SELECT * FROM revocations")]
    is_enrolled = ~_create_mask(size, [0, *revoked])
    is_admitted = is_enrolled & ~_create_mask(size, list(quarantined))
    history = _RecentTotals(archive, query.hours, is_admitted)
    scores = history.scores
    faults = {index: faults[index] for index in sorted(faults) if index < len(scores) and is_enrolled[index]}
    faulty = [index for index, fault in faults.items() if fault.reason != _HARM_REASON]
    harmed = [index for index, fault in faults.items() if fault.reason == _HARM_REASON]
    is_faulty = history.filtered_counts >= _MIN_FILTERED_COUNT
    is_faulty[is_faulty] = 2 * history.filtered_counts[is_faulty] >= history.submission_counts[is_faulty]
    is_faulty[faulty] = True
    scores[is_faulty] = np.maximum(scores[is_faulty], SUSPECT_SCORE)
    ranked = _select_highest(scores, is_admitted & np.isfinite(scores), query.max_count)
    ranked += _select_highest(
        scores, is_enrolled & ~is_admitted & np.isfinite(scores), query.max_count - len(ranked)
    )
    is_silent = is_enrolled & history.is_silent
    is_expired = _create_mask(size, expired_indexes)
    if history.is_sampled:  # In this fleet, it is normal to have no submission.
        is_silent &= is_expired
    elif 0 < 2 * archive.state.active_count < is_enrolled.sum():  # In this one, it is normal to be offline.
        is_silent &= is_expired | _create_mask(size, online_indexes) | (history.submission_counts > 0)
    silent = _select_highest(history.submission_counts, is_silent, query.max_count)
    listed_indexes = {*ranked, *silent, *faulty[: query.max_count], *harmed[: query.max_count]}
    records = archive.agents.find_agents("agent_index", list(listed_indexes))

    def describe_faults(indexes: list[int]) -> list[documents.SensorFault]:
        return [
            documents.SensorFault(records[i].name, faults[i].reason, format_time(faults[i].unix_time))
            for i in indexes[: query.max_count]
        ]

    def describe_suspect(index: int) -> documents.Suspect:
        reports = [f"reports {faults[index].reason}"] if index in faults else []
        return documents.Suspect(
            name=records[index].name,
            score=round(float(scores[index]), 2),
            is_suspect=bool(scores[index] >= SUSPECT_SCORE),
            evidence="; ".join(reports + history.list_evidence(index)),
            submission_count=int(history.submission_counts[index]),
            refused_count=int(history.refused_counts[index]),
            is_quarantined=index in quarantined,
            labels=msgspec.json.decode(records[index].labels_json),
        )

    return documents.Suspects(
        round_count=history.round_count,
        suspect_count=int((is_admitted & (scores >= SUSPECT_SCORE)).sum()),
        sensor_fault_count=len(faulty),
        silent_count=int(is_silent.sum()),
        agents=list(map(describe_suspect, ranked)),
        sensor_faults=describe_faults(faulty),
        underperforming_count=len(harmed),
        underperforming=describe_faults(harmed),
        silent=[
            documents.SilentDevice(records[i].name, _find_last_submission_time(archive, i)) for i in silent
        ],
    )

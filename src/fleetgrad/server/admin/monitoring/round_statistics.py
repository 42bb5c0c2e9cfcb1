"""Outcomes of recent rounds, in total and by device label. They are computed on demand, from the log."""

import time
from collections import Counter, deque
from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.diagnosis import RowRefusal, decode_diagnosis
from fleetgrad.coordinator.entries import Entry, Round
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.server.admin.documents import LabelSummary, RoundSummary
from fleetgrad.server.admin.queries.log_queries import format_outcome
from fleetgrad.storage.archive import Archive

RECENT_ROUND_COUNT = 120
MIN_DEVICES_PER_LABEL = 5
"""A rarer label, such as a serial number, would identify single devices in the metrics."""
MAX_REPORTED_LABEL_COUNT = 100
MAX_SCANNED_DEVICE_COUNT = 50_000
"""The labels of a larger fleet are counted in the device table."""
_MAX_RECORDS_PER_UPDATE = 200_000
_CENSUS_DUTY_CYCLE = 0.02

Label = tuple[str, str]
LabelOutcomes = Counter[tuple[Label, str]]


class StatisticsSnapshot(NamedTuple):
    rounds: list[RoundSummary]
    labels: list[LabelSummary]
    """Over `rounds`, without revoked devices."""
    outcome_totals: Counter[str]
    label_outcome_totals: LabelOutcomes


class LabelCensus(NamedTuple):
    """The labels that monitoring reports. Revoked devices are not counted."""

    device_counts: dict[Label, int]
    count_labels: Callable[[IntArray], Mapping[Label, int]]
    """Among the devices with the given agent indexes."""


EMPTY_CENSUS = LabelCensus({}, lambda _: {})


def _count_archived_labels(archive: Archive, agent_indexes: IntArray) -> Counter[Label]:
    agents, counts = archive.agents.find_agents("agent_index", agent_indexes.tolist()), Counter[Label]()
    label_sets = Counter(agents[i].labels_json for i in agent_indexes.tolist() if not agents[i].is_revoked)
    for labels_json, count in label_sets.items():
        counts.update(dict.fromkeys(msgspec.json.decode(labels_json).items(), count))
    return counts


def count_common_labels(archive: Archive) -> dict[Label, int]:
    """Return the device counts of the labels that monitoring reports, without revoked devices."""
    archive.agents.verify_agents()
    rows = archive.connection.execute(
        "SELECT key, value, sum(device_count) AS total "
        "FROM (SELECT labels_json, count(*) AS device_count FROM agents "
        "WHERE NOT is_revoked GROUP BY 1), json_each(labels_json) "
        "GROUP BY key, value HAVING total >= ? ORDER BY total DESC, key, value LIMIT ?",
        (MIN_DEVICES_PER_LABEL, MAX_REPORTED_LABEL_COUNT),
    )
    return {(key, value): total for key, value, total in rows}


class RoundStatistics:
    """Not thread-safe: the caller serializes `update_snapshot`."""

    def __init__(self, first_counted_round: int = 0) -> None:
        """The totals omit rounds before `first_counted_round`, which an earlier process has exported."""
        self._recent: deque[tuple[RoundSummary, LabelOutcomes]] = deque(maxlen=RECENT_ROUND_COUNT)
        self._outcome_totals: Counter[str] = Counter()
        self._label_outcome_totals: LabelOutcomes = Counter()
        self._device_counts: dict[Label, int] = {}
        self._census_entry_count = -1
        self._next_census_time = 0.0
        self._exclusions = (0, 0)
        """(revoked_count, quarantine_index) when `_recent` was summarized."""
        self._counted_round_count = first_counted_round

    def _update_census(self, archive: Archive) -> None:
        """Choose the labels to report. This scans all devices, so it runs only after an admin entry."""
        admin_entry_count = archive.head_index - archive.state.round_index
        start_time = time.monotonic()
        if admin_entry_count == self._census_entry_count or start_time < self._next_census_time:
            return
        self._device_counts = count_common_labels(archive)
        self._census_entry_count = admin_entry_count
        self._next_census_time = start_time + (time.monotonic() - start_time) / _CENSUS_DUTY_CYCLE

    def _summarize_round(
        self, archive: Archive, entry: Entry, census: LabelCensus
    ) -> tuple[RoundSummary, LabelOutcomes]:
        body = entry.body
        assert isinstance(body, Round)
        table = decode_manifest_table(body.manifest)
        outcome_counts: dict[str, int] = {}
        label_outcomes: LabelOutcomes = Counter()
        # An operator's decision is no sign of an attack, even after the device's release.
        is_quarantined = np.isin(table["agent_index"], list(archive.list_quarantined()))
        is_quarantined &= table["code"] == OutcomeCode.FILTERED
        if archive.state.quarantine_index and (diagnosis := decode_diagnosis(body.diagnosis)):
            for index in np.flatnonzero(table["code"] == OutcomeCode.FILTERED).tolist():
                is_quarantined[index] |= diagnosis.get_refusal(index) == RowRefusal("quarantine")
        if is_quarantined.any():
            outcome_counts["quarantined"], table = int(is_quarantined.sum()), table[~is_quarantined]
        for code in np.unique(table["code"]).tolist():
            agent_indexes = table["agent_index"][table["code"] == code]
            outcome = format_outcome(code)
            outcome_counts[outcome] = len(agent_indexes)
            for label, count in census.count_labels(agent_indexes).items():
                if label in census.device_counts:
                    label_outcomes[label, outcome] = count
        version = body.step.version if body.step else None
        base_versions = table["base_version"][table["code"] == OutcomeCode.APPLIED].tolist()
        lags = sorted(version - 1 - base_version for base_version in base_versions) if version else []
        summary = RoundSummary(
            round_index=body.round_index,
            unix_time=entry.unix_time,
            version=version,
            pause_reason=body.pause_reason,
            outcome_counts=outcome_counts,
            median_version_lag=lags[len(lags) // 2] if lags else None,
            max_version_lag=lags[-1] if lags else None,
            adversary_bound=body.adversary_bound,
            coalition_fraction=body.diagnostics.get("coalition_fraction", 0.0),
            loss_bound=body.diagnostics.get("loss_bound"),
            simulator_correction=body.diagnostics.get("simulator_correction"),
            separability=body.diagnostics.get("separability"),
            range_error=body.diagnostics.get("range_error"),
            off_ranges=[key.partition(".")[2] for key in body.diagnostics if key.startswith("range_error.")],
        )
        return summary, label_outcomes

    def _add_new_rounds(self, archive: Archive, census: LabelCensus) -> None:
        """After a long time without a call, only the newest rounds are added."""
        end_round = archive.state.round_index
        first_round = self._recent[-1][0].round_index + 1 if self._recent else 0
        new_rounds, record_count = [], 0
        for round_index in reversed(
            range(max(first_round, end_round - RECENT_ROUND_COUNT, archive.first_round), end_round)
        ):
            if record_count < _MAX_RECORDS_PER_UPDATE:
                new_rounds.append(
                    self._summarize_round(archive, archive.entries.read_round_entry(round_index), census)
                )
                record_count += sum(new_rounds[-1][0].outcome_counts.values())
        if (
            new_rounds
            and self._recent
            and new_rounds[-1][0].round_index > self._recent[-1][0].round_index + 1
        ):
            self._recent.clear()
        for summary, label_outcomes in reversed(new_rounds):
            self._recent.append((summary, label_outcomes))
            if summary.round_index >= self._counted_round_count:
                self._outcome_totals.update(summary.outcome_counts)
                self._label_outcome_totals.update(label_outcomes)
        self._counted_round_count = end_round

    def update_snapshot(self, archive: Archive, census: LabelCensus | None = None) -> StatisticsSnapshot:
        """Without `census`, the archive's devices are scanned for `count_common_labels`."""
        exclusions = (archive.agents.count_agents()[1], archive.state.quarantine_index)
        if exclusions != self._exclusions:  # Summarize the rounds again.
            self._exclusions, self._next_census_time = exclusions, 0.0
            self._recent.clear()
        if census is None:
            self._update_census(archive)
            census = LabelCensus(self._device_counts, partial(_count_archived_labels, archive))
        elif census.device_counts and not self._device_counts:
            self._recent.clear()
        self._device_counts = census.device_counts
        self._add_new_rounds(archive, census)
        counts_by_label: dict[Label, Counter[str]] = {label: Counter() for label in self._device_counts}
        for _, label_outcomes in self._recent:
            for (label, outcome), count in label_outcomes.items():
                if label in counts_by_label:
                    counts_by_label[label][outcome] += count
        return StatisticsSnapshot(
            [summary for summary, _ in self._recent],
            [
                LabelSummary(*label, self._device_counts[label], dict(counts))
                for label, counts in sorted(counts_by_label.items())
            ],
            self._outcome_totals.copy(),
            self._label_outcome_totals.copy(),
        )

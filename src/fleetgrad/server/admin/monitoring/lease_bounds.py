"""What the log implies about the permissions of devices whose last report may be missing."""

import math
from collections.abc import Sequence
from functools import cache
from itertools import pairwise, takewhile
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Enrolment, Genesis, Revocation, Rollback, Rollout
from fleetgrad.coordinator.rollout import compute_threshold, find_share
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import LEASE_SECONDS
from fleetgrad.server.admin.monitoring.report_gaps import OPEN_INDEX, ReportGap
from fleetgrad.server.gateway.peer_api import Records
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.cluster_id import is_restore_entry

_SPAN = np.dtype([("first_index", "<i8"), ("end_index", "<i8"), ("end_time", "<f8")])


class LeaseBounds(NamedTuple):
    """Times are Unix times. Each field is 0 or empty if there was no such event."""

    rollback_index: int = 0
    rollback_time: float = 0.0
    restore_time: float = 0.0
    restored_count: int = 0
    """Set once the restore is older than a lease: the number of devices that were enrolled until then."""
    revoked_indexes: Sequence[int] = ()
    """Set with `restored_count`."""
    spans: Records = np.zeros(0, _SPAN)
    """By agent index: the part of the log in which the device may have got a permission without a report."""


class _Span(NamedTuple):
    first_index: int
    end_index: int
    """Of the first entry after the span, whose Unix time is `end_time`."""
    end_time: float


class _Change(NamedTuple):
    """An entry that can change which devices may act."""

    entry_index: int
    unix_time: float
    rollout_index: int
    """Of the last `Rollout` or `Genesis` entry, which may be this one."""


def _read_rollout(archive: Archive, index: int) -> Rollout | None:
    body = archive.entries.read_entry(index).body
    assert isinstance(body, Rollout | Genesis)
    return body if isinstance(body, Rollout) else body.rollout


def _replay_permissions(archive: Archive, changes: Sequence[_Change], spans: dict[int, _Span]) -> Records:
    """Return `LeaseBounds.spans`. `spans` has, by a change's index, the gaps before the next change."""
    agent_indexes = dict(archive.connection.execute("SELECT agent_id, agent_index FROM agents ORDER BY 2"))
    share_labels = set[tuple[str, str]]()
    for index in {change.rollout_index for change in changes if change.entry_index in spans}:
        if rollout := _read_rollout(archive, index):
            share_labels.update(*(share.labels.items() for share in rollout.label_shares))

    @cache
    def list_thresholds(key: bytes) -> IntArray:
        return np.array([0, *(compute_threshold(key, agent_id) for agent_id in agent_indexes)], np.uint64)

    result, label_sets = np.zeros(len(agent_indexes) + 1, _SPAN), {frozenset[tuple[str, str]](): 0}
    label_indexes = np.zeros(len(result), np.intp)
    is_enrolled, is_revoked = np.zeros((2, len(result)), np.bool_)
    for change in changes:
        if change.entry_index != change.rollout_index:
            match archive.entries.read_entry(change.entry_index).body:
                case Enrolment(devices=devices):
                    for device in devices:
                        index = agent_indexes[compute_agent_id(device.name)]
                        labels = frozenset(share_labels.intersection(device.labels.items()))
                        label_indexes[index] = label_sets.setdefault(labels, len(label_sets))
                        is_enrolled[index] = True
                case Revocation(agent_indexes=revoked_indexes):
                    is_revoked[list(revoked_indexes)] = True
        if span := spans.get(change.entry_index):
            may_act = is_enrolled & ~is_revoked
            if rollout := _read_rollout(archive, change.rollout_index):
                fractions = np.array([find_share(rollout, dict(labels)).fraction for labels in label_sets])
                may_act &= list_thresholds(rollout.key) < fractions[label_indexes] * 2.0**64
            result["first_index"][may_act & (result["end_index"] == 0)] = span.first_index
            # A slow clock may have lowered `span.end_time`, so reports are compared with the entry's time.
            is_open = math.isinf(span.end_time)
            end_time = math.inf if is_open else archive.entries.read_entry(span.end_index).unix_time
            result["end_index"][may_act], result["end_time"][may_act] = span.end_index, end_time
    return result


class PermissionHistory:
    """Not thread-safe: the caller serializes `update_bounds`."""

    def __init__(self) -> None:
        self._head_index = 0
        self._changes: list[_Change] = []
        self._bounds = LeaseBounds()
        self._spans: dict[int, _Span] = {}
        """Those from which `_bounds.spans` was computed."""
        self._end_times: dict[ReportGap, float] = {}

    def _read_new_entries(self, archive: Archive) -> None:
        bounds, new_changes = self._bounds, []
        for entry in takewhile(lambda e: e.index > self._head_index, archive.entries.iterate_admin_entries()):
            if isinstance(entry.body, Genesis | Rollout | Enrolment | Revocation):
                new_changes.append((entry.index, entry.unix_time, isinstance(entry.body, Genesis | Rollout)))
            if isinstance(entry.body, Rollback) and entry.index > bounds.rollback_index:
                bounds = bounds._replace(rollback_index=entry.index, rollback_time=entry.unix_time)
            if is_restore_entry(entry):
                bounds = bounds._replace(restore_time=max(bounds.restore_time, entry.unix_time))
        for index, unix_time, sets_rollout in reversed(new_changes):
            rollout_index = index if sets_rollout else self._changes[-1].rollout_index
            self._changes.append(_Change(index, unix_time, rollout_index))
        self._head_index, self._bounds = archive.head_index, bounds

    def _update_entry_times(self, archive: Archive, gaps: Sequence[ReportGap], max_time: float) -> None:
        """Without `max_time`, an entry from a clock that is ahead would prolong a gap by its error."""
        end_times = {
            gap: self._end_times.get(gap) or archive.entries.read_entry(gap.last_index + 1).unix_time
            for gap in gaps
            if gap.last_index < archive.head_index
        }
        self._end_times = {gap: min(end_time, max_time) for gap, end_time in end_times.items()}
        for index, change in enumerate(self._changes):
            if change.unix_time > max_time:
                self._changes[index] = change._replace(unix_time=max_time)

    def _find_spans(self, archive: Archive, gaps: Sequence[ReportGap], unix_time: float) -> dict[int, _Span]:
        """Divide the gaps at each change. Omit the parts whose leases have expired."""
        min_time, spans = unix_time - LEASE_SECONDS, dict[int, _Span]()
        for gap in sorted(gaps):
            gap_end = gap.last_index + 1, self._end_times.get(gap, math.inf)
            if gap_end[1] < min_time:
                continue
            for change, successor in pairwise([*self._changes, _Change(OPEN_INDEX + 1, math.inf, 0)]):
                span = _Span(max(gap.first_index, change.entry_index), *min(gap_end, successor[:2]))
                if span.first_index < span.end_index and span.end_time >= min_time:
                    earlier = spans.get(change.entry_index, span)
                    spans[change.entry_index] = _Span(earlier.first_index, *max(earlier[1:], span[1:]))
        return spans

    def _count_enrolled_devices(self, archive: Archive, end_time: float) -> int:
        changes = (c for c in self._changes if c.unix_time < end_time and c.entry_index != c.rollout_index)
        bodies = (archive.entries.read_entry(change.entry_index).body for change in changes)
        return len({device.name for body in bodies if isinstance(body, Enrolment) for device in body.devices})

    def update_bounds(
        self, archive: Archive, gaps: Sequence[ReportGap], unix_time: float, max_entry_time: float = math.inf
    ) -> LeaseBounds:
        """Leases expire by `unix_time`. `max_entry_time` is the current time by this replica's clock."""
        self._read_new_entries(archive)
        self._update_entry_times(archive, gaps, max_entry_time)
        if (spans := self._find_spans(archive, gaps, unix_time)) != self._spans:
            last_index = max(spans, default=0)
            changes = [change for change in self._changes if change.entry_index <= last_index]
            self._bounds = self._bounds._replace(spans=_replay_permissions(archive, changes, spans))
            self._spans = spans
        if self._bounds.restore_time and (end_time := self._bounds.restore_time + LEASE_SECONDS) <= unix_time:
            rows = archive.connection.execute("SELECT agent_index FROM agents WHERE is_revoked")
            self._bounds = self._bounds._replace(
                restored_count=self._bounds.restored_count or self._count_enrolled_devices(archive, end_time),
                revoked_indexes=[agent_index for (agent_index,) in rows],
            )
        return self._bounds

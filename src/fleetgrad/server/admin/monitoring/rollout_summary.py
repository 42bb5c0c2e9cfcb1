"""Counting which devices may act, and what they report."""

import time
from collections import Counter
from collections.abc import Mapping
from functools import lru_cache
from itertools import starmap, takewhile
from typing import NamedTuple

import msgspec
import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Enrolment, Revocation, Rollout
from fleetgrad.coordinator.rollout import find_share, format_labels, list_current_shares, may_device_act
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import DeviceActivity
from fleetgrad.server.admin import documents
from fleetgrad.server.admin.monitoring.device_reports import DeviceReports, format_release
from fleetgrad.server.admin.monitoring.lease_bounds import LeaseBounds
from fleetgrad.server.admin.monitoring.round_statistics import (
    MAX_REPORTED_LABEL_COUNT,
    MIN_DEVICES_PER_LABEL,
    count_common_labels,
)
from fleetgrad.storage.archive import Archive

_INCONCLUSIVE_ACTIVITIES = ("off", "unknown")
"""Any other activity implies a permission to act."""
_DUTY_CYCLE = 0.1
_MAX_RELEASE_COUNT = 20
"""A hostile device can state any release, and must not multiply the metrics' series."""


class DeviceKind(NamedTuple):
    labels: tuple[tuple[str, str], ...]
    is_in_rollout: bool
    release: str | None
    activity: str
    is_online: bool
    lacks_rollback: bool = False
    is_permitted: bool = False
    is_rollback_unconfirmed: bool = False
    is_revoked: bool = False

    @property
    def may_act(self) -> bool:
        return self.is_in_rollout or self.release == documents.UNREPORTED_RELEASE

    @property
    def can_act_offline(self) -> bool:
        """True if the device needs no further reply in order to act."""
        has_permission = self.is_permitted or self.activity not in _INCONCLUSIVE_ACTIVITIES
        return has_permission or self.release == documents.UNREPORTED_RELEASE

    @property
    def is_unstopped(self) -> bool:
        return not self.is_in_rollout and self.can_act_offline


def classify_device(rollout: Rollout | None, device: documents.DeviceRecord) -> DeviceKind:
    is_in_rollout = not device.is_revoked and may_device_act(
        rollout, compute_agent_id(device.name), device.labels
    )
    return DeviceKind(
        tuple(device.labels.items()),
        is_in_rollout,
        device.release,
        device.activity,
        device.is_online,
        device.lacks_rollback,
        device.is_permitted,
        device.is_rollback_unconfirmed,
        device.is_revoked,
    )


def _add_devices(counts: documents.DeviceCounts, kind: DeviceKind, device_count: int) -> None:
    counts.device_count += device_count * (not kind.is_revoked)
    counts.acting_count += device_count * kind.may_act
    precedes_rollback = kind.lacks_rollback and not kind.is_rollback_unconfirmed
    is_current = kind.is_online and not (precedes_rollback or kind.is_revoked)
    for activity_counts in (counts.activity_counts, counts.online_activity_counts)[: 1 + is_current]:
        activity_counts[kind.activity] = activity_counts.get(kind.activity, 0) + device_count


def summarize_rollout(
    rollout: Rollout | None, device_counts: Mapping[DeviceKind, int]
) -> documents.RolloutSummary:
    shares = {
        format_labels(share.labels): documents.ShareCounts(share.labels, share.fraction)
        for share in (*list_current_shares(rollout), find_share(rollout, {}))
    }
    labels: dict[tuple[str, str], documents.LabelCounts] = {}
    summary = documents.RolloutSummary(shares[""].fraction, 0, {}, list(shares.values()), [])
    release_counts = Counter[str]()
    for kind, device_count in device_counts.items():
        if kind.is_revoked and not kind.is_unstopped:
            continue
        share = shares[format_labels(find_share(rollout, dict(kind.labels)).labels)]
        for counts in (
            summary,
            share,
            *(labels.setdefault(x, documents.LabelCounts(*x)) for x in kind.labels),
        ):
            _add_devices(counts, kind, device_count)
        summary.unstopped_count += device_count * kind.is_unstopped
        summary.rolled_back_count += device_count * (kind.lacks_rollback and kind.can_act_offline)
        release_counts[kind.release or "unknown"] += device_count
    summary.release_counts = dict(release_counts.most_common(_MAX_RELEASE_COUNT))
    common_labels = sorted(labels, key=lambda label: (-labels[label].device_count, label))
    summary.labels = [labels[label] for label in sorted(common_labels[:MAX_REPORTED_LABEL_COUNT])]
    return summary


class RolloutCensus:
    """Summarizes a replica's devices. Not thread-safe: the caller serializes `update_summary`."""

    def __init__(self, reports: DeviceReports) -> None:
        self._reports = reports
        self._head_index = 0
        self._label_sets: list[tuple[tuple[str, str], ...]] = []
        self._devices: IntArray = np.empty((0, 4), np.int64)
        """Rows of (agent_index, index of its label set, is_in_rollout, is_revoked)."""
        self._summary = summarize_rollout(None, {})
        self._next_update_time = 0.0

    def _read_devices(self, archive: Archive) -> None:
        """Keep only common labels and those of shares, so that serial numbers do not multiply the sets."""
        rollout, label_sets = archive.state.rollout, dict[tuple[tuple[str, str], ...], int]()
        share_labels = (share.labels.items() for share in (rollout.label_shares if rollout else ()))
        kept_labels = set(count_common_labels(archive)).union(*share_labels)

        @lru_cache(4096)
        def decode_labels(labels_json: str) -> tuple[int, dict[str, str]]:
            labels = tuple(filter(kept_labels.__contains__, msgspec.json.decode(labels_json).items()))
            return label_sets.setdefault(labels, len(label_sets)), dict(labels)

        def encode_device(
            labels_json: str, agent_index: int, agent_id: int, is_revoked: bool
        ) -> tuple[int, ...]:
            label_index, labels = decode_labels(labels_json)
            is_in_rollout = not is_revoked and may_device_act(rollout, agent_id, labels)
            return agent_index, label_index, is_in_rollout, is_revoked

        rows = archive.connection.execute("SELECT labels_json, agent_index, agent_id, is_revoked FROM agents")
        self._devices = np.fromiter(starmap(encode_device, rows), np.dtype((np.int64, 4)))
        self._label_sets = list(label_sets)

    def _count_kinds(self, time_scale: float, bounds: LeaseBounds) -> dict[DeviceKind, int]:
        agent_indexes, label_indexes, is_in_rollout, is_revoked = self._devices.T
        rows, *flags = self._reports.read_rows(agent_indexes, time_scale, bounds)
        columns = (label_indexes, is_in_rollout, rows["release"], rows["activity"], *flags, is_revoked)
        shape = (len(self._label_sets) + 1, 2, 2**24, len(DeviceActivity), 2, 2, 2, 2, 2)
        keys, counts = np.unique(np.ravel_multi_index(columns, shape), return_counts=True)
        device_counts = Counter[DeviceKind]()
        for fields, count in zip(
            np.transpose(np.unravel_index(keys, shape)).tolist(), counts.tolist(), strict=True
        ):
            label_index, rollout_flag, release, activity, *other_flags = fields
            report = format_release(release), DeviceActivity(activity).name.lower()
            labels = self._label_sets[label_index]
            device_counts[DeviceKind(labels, bool(rollout_flag), *report, *map(bool, other_flags))] += count
        return device_counts

    def update_summary(self, archive: Archive, bounds: LeaseBounds) -> documents.RolloutSummary:
        """A large fleet's summary is reused for a while, so that updates take at most `_DUTY_CYCLE`."""
        if time.monotonic() >= self._next_update_time:
            start_time = time.thread_time()
            entries = takewhile(lambda e: e.index > self._head_index, archive.entries.iterate_admin_entries())
            if any(isinstance(entry.body, Enrolment | Revocation | Rollout) for entry in entries):
                self._read_devices(archive)
            self._head_index, state = archive.head_index, archive.state
            device_counts = self._count_kinds(state.config.time_scale, bounds)
            self._summary = summarize_rollout(state.rollout, device_counts)
            self._summary.labels = [
                x for x in self._summary.labels if x.device_count >= MIN_DEVICES_PER_LABEL
            ]
            self._next_update_time = time.monotonic() + (time.thread_time() - start_time) / _DUTY_CYCLE
        return self._summary

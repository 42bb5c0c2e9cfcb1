"""The columns that follow from the log alone: labels, and when each device was in the rollout."""

import bisect
import math
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import chain
from pathlib import Path

import msgspec
import numpy as np

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.coordinator.entries import (
    MAX_ISOLATION_SECONDS,
    Enrolment,
    Entry,
    FirmwareRecord,
    Genesis,
    KeyAction,
    KeyChange,
    LabelShare,
    Promotion,
    Reconfiguration,
    Restore,
    RestoreKind,
    Revocation,
    Rollback,
    Rollout,
    RolloutEntry,
    Round,
    decode_entry,
)
from fleetgrad.coordinator.ramps import apply_rollout_entry
from fleetgrad.coordinator.rollout import (
    compute_threshold,
    compute_threshold_limit,
    find_current_share,
    find_share,
)
from fleetgrad.coordinator.stops import PermissionChange
from fleetgrad.protocol.messages import LEASE_SECONDS
from fleetgrad.server.admin.changes.devices import compute_agent_ids
from fleetgrad.server.devices.columns import Column, Columns, Rows, map_chunks
from fleetgrad.server.devices.labels import HashIndex, hash_label
from fleetgrad.storage.archive import Archive

EXPIRY_SECONDS = LEASE_SECONDS * 1.001
"""Of the default lease. The oscillators of a device and a replica may differ by 1,000 ppm."""
_SAMPLE_SECONDS = 60.0
_MAX_CHANGE_COUNT = 4096
_MAX_REPLAYED_ENTRY_COUNT = 20_000
"""More than the rounds of 30 s in the longest expiry. Of earlier entries, a new table skips the rounds."""
_DTYPES = {
    "agent_id": "<u8",
    "threshold": "<u8",
    "share_index": "<u4",
    "logged_release": "<u4",  # the highest of any `FirmwareRecord`, or 0
    # The others are log indexes, or 0. A period is an interval in which the device was in the rollout.
    "revocation_index": "<u4",
    "start_index": "<u4",  # of its last period
    "stop_index": "<u4",  # of the last period that has ended
    "first_start_index": "<u4",
    "previous_stop_index": "<u4",  # of the period before `start_index`
}


def _get_expiry_seconds(lease_seconds: int) -> float:
    return EXPIRY_SECONDS * (lease_seconds / LEASE_SECONDS)


class Expiry(msgspec.Struct):
    expired_index: int = 0
    """Every lease that was granted from an earlier head has expired."""
    samples: list[tuple[float, int]] = []
    """(elapsed_seconds, index): from when the leases since the previous sample have expired."""

    def expire_leases(self, elapsed_seconds: float) -> None:
        while self.samples and self.samples[0][0] <= elapsed_seconds:
            self.expired_index = self.samples.pop(0)[1]


class LogSummary(msgspec.Struct):
    """What the counts need from a prefix of the log, besides the columns. Its size is bounded."""

    head_index: int = 0
    change_index: int = 0
    """Of the last `PermissionChange`."""
    version: int = 0
    device_count: int = 0
    label_column_count: int = 0
    rollout: Rollout | None = None
    rollback_index: int = 0
    promotion_index: int = 0
    restore_index: int = 0
    restored_count: int = 0
    """The devices that the cluster before the last restore can have known."""
    may_lack_enrolments: bool = False
    root_index: int = 0
    key_index: int = 0
    replaced_count: int = 0
    """The devices that were enrolled when the entry at `key_index` replaced the server key."""
    elapsed_seconds: float = 0.0
    restore_expiry_seconds: float = 0.0
    expiry: Expiry = msgspec.field(default_factory=Expiry)
    default_expiry: Expiry = msgspec.field(default_factory=Expiry)
    """Of the leases of firmware that ignores the setting."""
    sample_seconds: float = -math.inf
    lease_seconds: int = LEASE_SECONDS
    unsampled_lease_seconds: int = 0
    """The longest earlier setting since the last sample."""
    max_lease_seconds: int = LEASE_SECONDS
    stop_index: int = 0
    """Of the last entry that stopped a device. The commands during a ramp belong to its stop."""
    stop_unix_time: float = 0.0
    ramp_index: int = 0
    """Of the entry since which a ramp has been running, if one is."""
    changes: list[tuple[int, int]] = []
    """(version, index): a device that has seen the version has been answered from at least the index."""

    def list_shares(self) -> list[LabelShare]:
        """Return the shares by `share_index`."""
        return [find_share(self.rollout, {}), *(self.rollout.label_shares if self.rollout else ())]

    def find_acknowledged_indexes(self, versions: Column) -> IntArray:
        change_versions, indexes = np.array([(0, 0), *self.changes], np.uint64).T
        return np.asarray(indexes[change_versions.searchsorted(versions, "right") - 1], np.uint32)

    def record_change(self, entry: Entry) -> None:
        """Omitting an old change only makes a device's version acknowledge less."""
        self.change_index, version = entry.index, entry.step.version if entry.step else self.version + 1
        del self.changes[bisect.bisect_left(self.changes, (version, 0)) :]
        self.changes = [*self.changes[1 - _MAX_CHANGE_COUNT :], (version, entry.index)]

    def record_round(self, index: int, elapsed_seconds: float) -> None:
        """A request that was answered from a head before `index` was sent before that round's commit."""
        self.elapsed_seconds += elapsed_seconds
        if math.isinf(self.restore_expiry_seconds):
            self.restore_expiry_seconds = (
                self.elapsed_seconds + MAX_ISOLATION_SECONDS + _get_expiry_seconds(self.max_lease_seconds)
            )
        if self.elapsed_seconds >= self.sample_seconds + _SAMPLE_SECONDS:
            lease_seconds = max(self.lease_seconds, self.unsampled_lease_seconds)
            self.expiry.samples.append((self.elapsed_seconds + _get_expiry_seconds(lease_seconds), index))
            self.default_expiry.samples.append((self.elapsed_seconds + EXPIRY_SECONDS, index))
            self.sample_seconds, self.unsampled_lease_seconds = self.elapsed_seconds, 0
        self.expiry.expire_leases(self.elapsed_seconds)
        self.default_expiry.expire_leases(self.elapsed_seconds)

    def set_lease(self, lease_seconds: int) -> None:
        if self.head_index:
            self.unsampled_lease_seconds = max(self.unsampled_lease_seconds, self.lease_seconds)
        self.lease_seconds, self.max_lease_seconds = lease_seconds, max(self.max_lease_seconds, lease_seconds)


class _Limits:
    """Compares thresholds with `compute_threshold_limit` of some fractions, which can exceed 64 bits."""

    def __init__(self, fractions: Iterable[float]) -> None:
        limits = list(map(compute_threshold_limit, fractions))
        self._is_positive = np.array([limit > 0 for limit in limits])
        self._max_thresholds = np.array([max(limit - 1, 0) for limit in limits], np.uint64)

    def is_below_limit(self, indexes: Column, thresholds: Column) -> BoolArray:
        return np.asarray(
            self._is_positive.take(indexes) & (thresholds <= self._max_thresholds.take(indexes))
        )


class _ShareMatcher:
    """Calls `find_share` once for each combination of the labels that the shares and ramps name."""

    def __init__(self, log: LogSummary) -> None:
        shares, rollout = log.list_shares(), log.rollout
        share_indexes = {frozenset(s.labels.items()): i for i, s in reversed(list(enumerate(shares)))}
        ramp_labels = [
            labels.items()
            for ramp in (rollout.ramps if rollout else ())
            for labels in (
                ramp.labels,
                *(s.labels for s in (ramp.origin.label_shares if ramp.origin else ())),
            )
        ]
        labels = list(frozenset[tuple[str, str]]().union(*share_indexes, *ramp_labels))
        self._labels = HashIndex(list(map(hash_label, labels))) if labels else None
        self._radix = len(labels) + 1
        self.is_in_share = _Limits(share.fraction for share in shares).is_below_limit

        @cache
        def match_labels(*numbers: int) -> tuple[int, float]:
            device_labels = dict(labels[number - 1] for number in numbers if number)
            share_index = share_indexes[frozenset(find_share(rollout, device_labels).labels.items())]
            return share_index, find_current_share(rollout, device_labels).fraction

        self._match_labels = match_labels

    def match_devices(self, label_hashes: list[Column], thresholds: Column) -> tuple[IntArray, BoolArray]:
        """Return each device's `share_index`, and whether it is in the rollout."""
        groups: IntArray = np.zeros(1, np.intp)
        group_count, numbers = 1, []
        for hashes in label_hashes if self._labels else ():
            assert self._labels is not None
            if (label_numbers := self._labels.find_numbers(hashes)).any():
                numbers.append(label_numbers)
                groups, group_count = groups * self._radix + label_numbers, group_count * self._radix
                if group_count > len(groups):
                    distinct_groups, groups = np.unique(groups, return_inverse=True)
                    group_count = len(distinct_groups)
        group_rows = np.full(group_count, -1)
        group_rows[groups] = np.arange(len(groups))
        rows = group_rows[is_used := group_rows >= 0]
        group_labels = np.array([column[rows] for column in numbers]).reshape(-1, len(rows)).T.tolist()
        share_indexes, fractions = zip(*(self._match_labels(*row) for row in group_labels), strict=True)
        groups = (is_used.cumsum() - 1).take(groups)
        return np.array(share_indexes).take(groups), _Limits(fractions).is_below_limit(groups, thresholds)


class Permissions:
    def __init__(self, directory: Path, log: LogSummary) -> None:
        """`directory` must have the columns as of `log`."""
        self.log = log
        self.columns = Columns(
            directory, _DTYPES | {f"label_{i}": "<u8" for i in range(log.label_column_count)}
        )
        self._matcher = _ShareMatcher(log)

    def list_label_hashes(self, rows: Rows) -> list[Column]:
        return [self.columns[f"label_{index}"][rows] for index in range(self.log.label_column_count)]

    def iterate_new_entries(self, archive: Archive) -> Iterator[Entry]:
        """A skipped round can only delay an expiry, or an acknowledgement by version."""
        applied_index, head_index = self.log.head_index, archive.head_index
        first_index = max(applied_index + 1, head_index - _MAX_REPLAYED_ENTRY_COUNT, archive.first_index)
        if first_index > applied_index + 1:
            self.log.version = archive.entries.find_version_at(first_index - 1)
            for record in archive.entries.admin_index.list_records(applied_index, archive.state):
                if record.entry_index < first_index:
                    yield decode_entry(archive.entries.read_admin_entry(record))
        yield from archive.iterate_entries(first_index, head_index)

    def apply_entry(self, archive: Archive, entry: Entry) -> None:
        log, body = self.log, entry.body
        is_ramping = bool(log.rollout and log.rollout.ramps)
        is_stop = isinstance(body, Revocation | Rollback)
        if isinstance(body, Genesis | Reconfiguration):
            log.set_lease(body.config.lease_seconds)
        match body:
            case Round():
                log.record_round(entry.index, body.elapsed_seconds)
            case Genesis():
                is_stop = self._set_rollout(body.rollout, entry.index)
            case _ if isinstance(body, RolloutEntry):
                is_stop = self._set_rollout(apply_rollout_entry(log.rollout, body), entry.index)
            case Enrolment():
                is_stop = self._enrol_devices(archive, body, entry.index)
            case Revocation():
                rows = np.array([i for i in body.agent_indexes if 0 < i <= log.device_count], np.intp)
                rows = rows[self.columns["revocation_index"][rows] == 0]
                self.columns["revocation_index"][rows] = entry.index
                self._update_periods(rows, entry.index)
            case FirmwareRecord():
                releases = np.array(body.releases, np.uint32)
                np.maximum.at(self.columns["logged_release"], body.agent_indexes, releases)
            case Rollback():
                log.rollback_index = entry.index
            case KeyChange(action=KeyAction.ROOT):
                log.root_index = entry.index
            case KeyChange(action=KeyAction.REPLACEMENT):
                log.key_index, log.replaced_count = entry.index, log.device_count
            case Promotion():
                log.promotion_index = entry.index
        if is_stop and not (is_ramping and log.stop_index >= log.ramp_index):
            log.stop_index, log.stop_unix_time = entry.index, entry.unix_time
        if not is_ramping:
            log.ramp_index = entry.index
        if entry.is_restore:
            log.restore_index, log.restored_count = entry.index, log.device_count
            log.may_lack_enrolments = self._may_lack_enrolments() or not (
                isinstance(body, Restore) and body.kind == RestoreKind.TAKEOVER
            )
            log.restore_expiry_seconds = math.inf
        if isinstance(body, PermissionChange):
            log.record_change(entry)
        log.head_index, log.version = entry.index, max(log.version, entry.step.version if entry.step else 0)

    def _may_lack_enrolments(self) -> bool:
        return self.log.may_lack_enrolments and self.log.elapsed_seconds < self.log.restore_expiry_seconds

    def find_leaving_devices(self, rows: Rows) -> BoolArray:
        """Return which devices are outside the rollout once every ramp has ended."""
        return ~self._matcher.is_in_share(self.columns["share_index"][rows], self.columns["threshold"][rows])

    def _set_rollout(self, rollout: Rollout | None, index: int) -> bool:
        """Return True if a device leaves the rollout, now or during a ramp."""
        has_new_key = (rollout and rollout.key) != (self.log.rollout and self.log.rollout.key)
        self.log.rollout = rollout
        self._matcher = _ShareMatcher(self.log)

        def update_chunk(rows: slice) -> bool:
            if has_new_key:
                self._compute_thresholds(rows)
            was_in_rollout = self.columns["start_index"][rows] > self.columns["stop_index"][rows]
            self._update_periods(rows, index)
            return bool((was_in_rollout & self.find_leaving_devices(rows)).any())

        return True in set(map_chunks(update_chunk, 1, self.log.device_count + 1))

    def _enrol_devices(self, archive: Archive, body: Enrolment, index: int) -> bool:
        """Return True if new labels take a device out of the rollout."""
        log, devices = self.log, body.devices
        agent_ids = compute_agent_ids([device.name for device in devices])
        rows = archive.agents.find_agent_indexes(agent_ids)
        if not rows.all():
            raise archive.report_damage(f"table=agents lacks a device of the entry at index={index}")
        if (rows <= log.device_count).any() or len(np.unique(rows)) < len(rows):  # the IDs may collide
            agents = archive.agents.find_agents("agent_index", rows.tolist())
            offsets = {row: i for i, row in enumerate(rows.tolist()) if agents[row].name == devices[i].name}
            devices, selection = [devices[i] for i in offsets.values()], list(offsets.values())
            agent_ids, rows = agent_ids[selection], rows[selection]
        log.device_count = int(rows.max(initial=log.device_count))
        self.columns.reserve_rows(log.device_count + 1)
        self.columns["agent_id"][rows] = agent_ids
        labels = [device.labels.items() for device in devices]
        label_counts = np.fromiter(map(len, labels), np.intp)
        while log.label_column_count < label_counts.max(initial=0):
            self.columns.add_column(f"label_{log.label_column_count}", "<u8")
            log.label_column_count += 1
        hashes = np.zeros((len(rows), log.label_column_count), np.uint64)
        is_used = np.arange(log.label_column_count) < label_counts[:, None]
        hashes[is_used] = np.fromiter(map(hash_label, chain.from_iterable(labels)), np.uint64)
        for i, column in enumerate(hashes.T):
            self.columns[f"label_{i}"][rows] = column
        if self._may_lack_enrolments():
            log.restored_count = log.device_count
        self._compute_thresholds(rows)
        self._update_periods(rows, index)
        return bool((self.columns["stop_index"][rows] == index).any())

    def _compute_thresholds(self, rows: Rows) -> None:
        if rollout := self.log.rollout:
            thresholds = [compute_threshold(rollout.key, i) for i in self.columns["agent_id"][rows].tolist()]
            self.columns["threshold"][rows] = np.array(thresholds, np.uint64)

    def _update_periods(self, rows: Rows, index: int) -> None:
        columns = self.columns
        start_indexes, stop_indexes = columns["start_index"][rows], columns["stop_index"][rows]
        if not len(start_indexes):
            return
        columns["share_index"][rows], is_in_rollout = self._matcher.match_devices(
            self.list_label_hashes(rows), columns["threshold"][rows]
        )
        is_in_rollout &= columns["revocation_index"][rows] == 0
        was_in_rollout = start_indexes > stop_indexes
        row_indexes = np.arange(rows.start, rows.stop) if isinstance(rows, slice) else rows
        started_rows = row_indexes[is_in_rollout & ~was_in_rollout]
        columns["first_start_index"][row_indexes[is_in_rollout & (start_indexes == 0)]] = index
        columns["previous_stop_index"][started_rows] = columns["stop_index"][started_rows]
        columns["start_index"][started_rows] = index
        columns["stop_index"][row_indexes[was_in_rollout & ~is_in_rollout]] = index

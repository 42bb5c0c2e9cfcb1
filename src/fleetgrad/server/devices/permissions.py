"""The columns that follow from the log alone: labels, and when each device was in the rollout."""

import bisect
import math
from collections.abc import Iterator
from functools import partial
from itertools import zip_longest

import msgspec
import numpy as np

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.config.coordinator import MAX_LEASE_HOURS
from fleetgrad.coordinator.entries import (
    MAX_ISOLATION_SECONDS,
    Enrolment,
    Entry,
    FirmwareRecord,
    Genesis,
    KeyAction,
    KeyChange,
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
from fleetgrad.coordinator.stops import PermissionChange
from fleetgrad.protocol.messages import LEASE_SECONDS
from fleetgrad.server.devices.columns import Column, Columns, Rows, iterate_chunks, map_chunks
from fleetgrad.server.devices.commands import Command, StopSelection, infer_labels, record_command
from fleetgrad.server.devices.enrolments import (
    EnrolledColumns,
    compute_thresholds,
    convert_enrolment,
    convert_entry,
)
from fleetgrad.server.devices.shares import STEP_BITS, ShareMatcher
from fleetgrad.server.enrolment_pool import EnrolmentPool
from fleetgrad.storage.archive import Archive

EXPIRY_SECONDS = LEASE_SECONDS * 1.001
"""Of the default lease. The oscillators of a device and a replica may differ by 1,000 ppm."""
_SAMPLE_SECONDS = 60.0
_MAX_CHANGE_COUNT = 4096
_MAX_REPLAYED_ENTRY_COUNT = 20_000
"""More than the rounds of 30 s in the longest expiry. Of earlier entries, a new table skips the rounds."""
_MIN_OUTAGE_SECONDS = 300
"""By which a round must be late. It is half of the time for which a device is online."""
_DTYPES = {
    "agent_id": "<u8",
    "threshold": "<u8",
    "share_index": "<u4",
    "logged_release": "<u4",  # the highest of any `FirmwareRecord`, or 0
    "step_key": "<u2",  # of the ramp's step at which the device enters or leaves the rollout, or 0
    # The others are log indexes, or 0. A period is an interval in which the device was in the rollout.
    "revocation_index": "<u4",
    "start_index": "<u4",  # of its last period
    "stop_index": "<u4",  # of the last period that has ended
    "first_start_index": "<u4",
    "previous_stop_index": "<u4",  # of the period before `start_index`
    # The last two commands that ended one of its periods, scheduled that, or revoked it.
    "previous_command_index": "<u4",
    "last_command_index": "<u4",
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
            self.expired_index = max(self.expired_index, self.samples.pop(0)[1])


class ExpiredLeases(msgspec.Struct, frozen=True):
    """What follows from the elapsed time of rounds. A table that has skipped rounds gets it from a peer."""

    expired_index: int = 0
    default_expired_index: int = 0
    restore_index: int = 0
    """Of the last restore whose lost leases have expired."""
    restored_count: int = 0

    def merge_with(self, other: "ExpiredLeases") -> "ExpiredLeases":
        latest = max(self, other, key=lambda leases: (leases.restore_index, -leases.restored_count))
        return ExpiredLeases(
            max(self.expired_index, other.expired_index),
            max(self.default_expired_index, other.default_expired_index),
            latest.restore_index,
            latest.restored_count,
        )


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
    stop: StopSelection = StopSelection(0)
    """The last command that stopped a device, or scheduled that. A ramp's step is no command."""
    stop_unix_time: float = 0.0
    commands: dict[bytes, Command] = {}
    share_entry_index: int = 0
    """Of the last entry of any `rollout set`."""
    head_unix_time: float = 0.0
    max_interval_seconds: float = math.inf
    outage_times: tuple[float, float] = (0.0, 0.0)
    """Of the last two consecutive entries that were over `max_interval_seconds` apart."""
    ramp_indexes: dict[bytes, int] = {}
    """By ID, in the order of the slots: the command of each ramp that ran at the last command."""
    changes: list[tuple[int, int]] = []
    """(version, index): a device that has seen the version has been answered from at least the index."""

    @property
    def may_have_lost_leases(self) -> bool:
        """Whether a lease that the cluster before the last restore granted can still be valid."""
        return self.elapsed_seconds < self.restore_expiry_seconds

    @property
    def may_have_unknown_devices(self) -> bool:
        """Whether a device whose enrolment a restore lost can still hold a lease."""
        return self.may_lack_enrolments and self.may_have_lost_leases

    def get_expired_leases(self) -> ExpiredLeases:
        restore = (0, 0) if self.may_have_lost_leases else (self.restore_index, self.restored_count)
        return ExpiredLeases(self.expiry.expired_index, self.default_expiry.expired_index, *restore)

    def apply_expired_leases(self, leases: ExpiredLeases) -> None:
        leases = leases.merge_with(self.get_expired_leases())
        self.expiry.expired_index = leases.expired_index
        self.default_expiry.expired_index = leases.default_expired_index
        if 0 < leases.restore_index == self.restore_index:
            self.restored_count = leases.restored_count
            self.restore_expiry_seconds = min(self.restore_expiry_seconds, self.elapsed_seconds)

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
            # The entries that a restore lacks may have set any lease.
            max_seconds = MAX_LEASE_HOURS * 3600 if self.may_lack_enrolments else self.max_lease_seconds
            self.restore_expiry_seconds = (
                self.elapsed_seconds + MAX_ISOLATION_SECONDS + _get_expiry_seconds(max_seconds)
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


def _get_running_steps(rollout: Rollout | None) -> dict[bytes, int]:
    """Return the step index of each running ramp, by its ID."""
    return {r.ramp_id: r.step_index for r in (rollout.ramps if rollout else ()) if r.progress < 1}


def _compact_rows(rows: IntArray) -> Rows:
    is_range = len(rows) and (np.diff(rows) == 1).all()
    return slice(int(rows[0]), int(rows[-1]) + 1) if is_range else rows


class Permissions:
    def __init__(self, log: LogSummary) -> None:
        """The caller fills `columns` as of `log`."""
        self.log = log
        self.columns = Columns(_DTYPES | {f"label_{i}": "<u8" for i in range(log.label_column_count)})
        self._matcher = ShareMatcher(log.rollout, list(log.ramp_indexes))

    def list_label_hashes(self, rows: Rows) -> list[Column]:
        return [self.columns[f"label_{index}"][rows] for index in range(self.log.label_column_count)]

    def iterate_new_entries(self, archive: Archive, pool: EnrolmentPool) -> Iterator[Entry]:
        """A skipped round can only delay an expiry, or an acknowledgement by version."""
        applied_index, head_index = self.log.head_index, archive.head_index
        if not head_index:
            return
        next_index = max(applied_index + 1, head_index - _MAX_REPLAYED_ENTRY_COUNT, archive.first_index)
        if next_index > applied_index + 1:
            self.log.version = archive.entries.find_version_at(next_index - 1)
        records = archive.entries.admin_index.list_records(applied_index, archive.state)
        rollout = archive.state.rollout
        convert = partial(convert_entry, rollout.key if rollout else None)
        for record, converted_entry in pool.map_records(convert, archive, records):
            entry = converted_entry or decode_entry(archive.entries.read_admin_entry(record))
            yield from archive.iterate_entries(next_index, entry.index - 1)
            yield entry
            next_index = max(next_index, entry.index + 1)
        yield from archive.iterate_entries(next_index, head_index)

    def apply_entry(self, archive: Archive, entry: Entry) -> None:
        log, body = self.log, entry.body
        is_stop, command = isinstance(body, Revocation | Rollback), Command(entry.index, entry.unix_time)
        if isinstance(body, Enrolment | Revocation):
            command = record_command(log.commands, entry, None)
        if entry.unix_time - log.head_unix_time > log.max_interval_seconds:
            log.outage_times = log.head_unix_time, entry.unix_time
        log.head_unix_time = entry.unix_time
        if isinstance(body, Genesis | Reconfiguration):
            log.set_lease(body.config.lease_seconds)
            log.max_interval_seconds = (
                body.config.round_seconds + _MIN_OUTAGE_SECONDS
            ) / body.config.time_scale
        match body:
            case Round():
                log.record_round(entry.index, body.elapsed_seconds)
            case Genesis():
                is_stop = self._set_rollout(body.rollout, entry.index, entry.index)
            case _ if isinstance(body, RolloutEntry) and body.is_ramp_step:
                self._apply_step(apply_rollout_entry(log.rollout, body), entry.index)
            case _ if isinstance(body, RolloutEntry):
                rollout = apply_rollout_entry(log.rollout, body)
                command = record_command(log.commands, entry, infer_labels(log.rollout, rollout))
                log.share_entry_index = entry.index
                is_stop = self._set_rollout(rollout, entry.index, command.first_index)
            case Enrolment():
                is_stop = self._enrol_devices(archive, body, entry.index, command.first_index)
            case Revocation():
                rows = np.array([i for i in body.agent_indexes if 0 < i <= log.device_count], np.intp)
                rows = rows[self.columns["revocation_index"][rows] == 0]
                self.columns.set_values("revocation_index", rows, entry.index)
                self._update_periods(rows, entry.index, command.first_index)
                self._record_commands(rows, np.ones(len(rows), bool), np.uint32(command.first_index))
            case FirmwareRecord():
                rows, releases = np.array(body.agent_indexes, np.intp), np.array(body.releases, np.uint32)
                self.columns.raise_values("logged_release", rows, releases)
            case Rollback():
                log.rollback_index = entry.index
            case KeyChange(action=KeyAction.ROOT):
                log.root_index = entry.index
            case KeyChange(action=KeyAction.REPLACEMENT):
                log.key_index, log.replaced_count = entry.index, log.device_count
            case Promotion():
                log.promotion_index = entry.index
        if is_stop:
            last_index = 0 if command.labels is None else entry.index
            log.stop = StopSelection(command.first_index, command.labels, last_index)
            log.stop_unix_time = command.unix_time
        if entry.is_restore:
            log.restore_index, log.restored_count = entry.index, log.device_count
            log.may_lack_enrolments = log.may_have_unknown_devices or not (
                isinstance(body, Restore) and body.kind == RestoreKind.TAKEOVER
            )
            log.restore_expiry_seconds = math.inf
        if isinstance(body, PermissionChange):
            log.record_change(entry)
        log.head_index, log.version = entry.index, max(log.version, entry.step.version if entry.step else 0)

    def _set_rollout(self, rollout: Rollout | None, index: int, command_index: int) -> bool:
        """Return True if a device leaves the rollout, now or during a ramp."""
        has_new_key = (rollout and rollout.key) != (self.log.rollout and self.log.rollout.key)
        log, earlier_steps = self.log, _get_running_steps(self.log.rollout)
        log.rollout = rollout
        log.ramp_indexes = {
            ramp_id: log.ramp_indexes[ramp_id] if ramp_id in earlier_steps else command_index
            for ramp_id in _get_running_steps(rollout)
        }
        self._matcher = ShareMatcher(rollout, list(log.ramp_indexes))

        def update_chunk(rows: slice) -> bool:
            if has_new_key:
                self._compute_thresholds(rows)
            return self._update_periods(rows, index, command_index)

        return True in set(map_chunks(update_chunk, 1, log.device_count + 1))

    def _list_reached_keys(self) -> Column:
        """Return, by slot, the highest step key that each ramp has reached."""
        steps = _get_running_steps(self.log.rollout)
        keys = (
            i << STEP_BITS | steps.get(r, (1 << STEP_BITS) - 1) for i, r in enumerate(self.log.ramp_indexes)
        )
        return np.fromiter(keys, np.uint16)

    def _apply_step(self, rollout: Rollout, index: int) -> None:
        """It reads two bytes of each row, and writes only the rows that the step moves."""
        previous_keys, columns = self._list_reached_keys(), self.columns
        self.log.rollout = rollout
        for previous_key, key in zip(previous_keys, self._list_reached_keys(), strict=True):
            if key > previous_key:
                for chunk in iterate_chunks(1, self.log.device_count + 1):
                    keys = columns["step_key"][chunk]
                    rows = chunk.start + np.flatnonzero((keys > previous_key) & (keys <= key))
                    if len(rows):
                        columns.set_values("step_key", rows, 0)
                        was_in_rollout = columns["start_index"][rows] > columns["stop_index"][rows]
                        self._change_periods(rows, was_in_rollout, ~was_in_rollout, index)

    def _enrol_devices(self, archive: Archive, body: Enrolment, index: int, command_index: int) -> bool:
        """Return True if new labels take a device out of the rollout."""
        log, columns, key = self.log, self.columns, self.log.rollout.key if self.log.rollout else None
        enrolled = body if isinstance(body, EnrolledColumns) else convert_enrolment(archive, body, key)
        log.device_count = int(enrolled.rows.max(initial=log.device_count))
        columns.reserve_rows(log.device_count + 1)
        rows = _compact_rows(enrolled.rows)
        columns.set_values("agent_id", rows, enrolled.agent_ids)
        while log.label_column_count < len(enrolled.label_hashes):
            columns.add_column(f"label_{log.label_column_count}", "<u8")
            log.label_column_count += 1
        for i, hashes in zip_longest(range(log.label_column_count), enrolled.label_hashes, fillvalue=0):
            columns.set_values(f"label_{i}", rows, hashes)
        if log.may_have_unknown_devices:
            log.restored_count = log.device_count
        if key is not None and key == enrolled.rollout_key:
            columns.set_values("threshold", rows, enrolled.thresholds)
        else:
            self._compute_thresholds(rows)
        return self._update_periods(rows, index, command_index)

    def _compute_thresholds(self, rows: Rows) -> None:
        if rollout := self.log.rollout:
            thresholds = compute_thresholds(rollout.key, self.columns["agent_id"][rows])
            self.columns.set_values("threshold", rows, thresholds)

    def _change_periods(
        self, rows: Rows, was_in_rollout: BoolArray, is_in_rollout: BoolArray, index: int
    ) -> None:
        """These columns only rise. A maximum is several times as fast as a write to selected rows."""
        columns, value = self.columns, np.uint32(index)
        if (is_stopping := was_in_rollout & ~is_in_rollout).any():
            columns.raise_values("stop_index", rows, is_stopping * value)
        if (is_starting := is_in_rollout & ~was_in_rollout).any():
            is_first = is_starting & (columns["start_index"][rows] == 0)
            columns.raise_values("first_start_index", rows, is_first * value)
            columns.raise_values("previous_stop_index", rows, is_starting * columns["stop_index"][rows])
            columns.raise_values("start_index", rows, is_starting * value)

    def _record_commands(
        self, rows: Rows, is_selected: BoolArray, command_indexes: Column | np.uint32
    ) -> None:
        """A command that a row drops is never later than its `previous_command_index`."""
        last_indexes = self.columns["last_command_index"][rows]
        if (is_changed := is_selected & (last_indexes != command_indexes)).any():
            self.columns.raise_values("previous_command_index", rows, is_changed * last_indexes)
            indexes = is_changed * command_indexes | ~is_changed * last_indexes
            self.columns.set_values("last_command_index", rows, indexes)

    def _update_periods(self, rows: Rows, index: int, command_index: int) -> bool:
        """Return True if the command at `command_index` stops one of `rows`, now or during its ramp."""
        columns = self.columns
        if not len(was_in_rollout := columns["start_index"][rows] > columns["stop_index"][rows]):
            return False
        share_indexes, is_in_rollout, step_keys = self._matcher.match_devices(
            self.list_label_hashes(rows), columns["threshold"][rows]
        )
        is_enrolled = columns["revocation_index"][rows] == 0
        command_indexes = np.full(len(step_keys), command_index, np.uint32)
        if (step_keys := step_keys * is_enrolled).any():
            slots = (step_keys >> STEP_BITS).astype(np.intp)
            is_reached = (step_keys > 0) & (step_keys <= self._list_reached_keys().take(slots))
            is_in_rollout ^= is_reached
            step_keys *= ~is_reached
            ramp_indexes = np.array(list(self.log.ramp_indexes.values()), np.uint32).take(slots)
            command_indexes += (ramp_indexes - command_indexes) * (is_in_rollout & (step_keys > 0))
        is_in_rollout &= is_enrolled
        for name, values in (("share_index", share_indexes), ("step_key", step_keys)):
            if (columns[name][rows] != values).any():
                columns.set_values(name, rows, values)
        self._change_periods(rows, was_in_rollout, is_in_rollout, index)

        is_leaving = is_in_rollout & (step_keys > 0) | was_in_rollout & ~is_in_rollout
        self._record_commands(rows, is_leaving, command_indexes)
        return bool((is_leaving & (command_indexes == command_index)).any())
